# One page for a register

2027-01-08. In force.

**The problem.** A link used to hold the hash of one manifest, and the page held that manifest. Now a code serves every round of a term, so the servers must tell the page what the vote is.
Three of them may lie. An old opening has a true certificate, so a certificate alone does not show that a vote is the present one. And in a meeting, 15,000 phones behind one address must learn
of each vote, each early close and each result within a second or so.

## How a page hears

The figures are worked out for 15,000 idle phones and nine servers, and were not measured.

| option | cost | what three liars can do |
|---|---|---|
| ask T + 1 servers each second | 60,000 requests a second | nothing |
| hold one request, at each server in turn | 750 a second | hide a vote for 60 s, which is longer than it lasts |
| hold one, and ask another server every 3 s | 5,750 a second | hide it for 9 s |
| **hold T + 1** | 3,000 a second, and 6,700 open connections a server | delay it by three round trips |

The same held request brings the chair's close and the news that there is a result, so nobody polls for those either. A close has a receipt. A result has none, so a request whose server has reported
one moves on to another server, until T + 1 have. A liar's early claim thus starts no flood of requests for the result.

A pause after a bad answer belongs to the server, and not to the request. Otherwise a liar that fails at once would keep one of the four places idle.

"T + 1 answers" must be recent ones. A phone that sleeps through two votes could otherwise be woken by a liar with the first of them.

## What it costs a single large vote

A member's page made two TLS connections, and now makes up to T + 2, since it must hear T + 1 servers before it shows a ballot. A page that reaches no server no longer lets the member fill in a ballot meanwhile.
To keep the rest small, the page still holds its first round's manifest and key, and outside a series it holds no request before the cutoff.

The first version sent its held requests before the page had seen that the round was in no series, and cancelled them a moment later. That closed the connection
which the look-up was about to use. The test that counts connections on the wire found it.

One certified opening whose window contains the device's time would nearly always be enough, since only one round takes ballots at a time. It was not built: after an abort, one liar could then show the aborted round.

## Never an unread ballot

Each round gets a new `Visit`, with a blank draft, and the credential that it signs with carries that round's id. A new round waits for a ballot that is on its way, and then says what became of it.
Filling in a ballot before the opening is gone, with its three screens: a correction could have changed the questions under it.

`parmix submit` has its answers before it sees any round, and `--answer 1` fits every vote of a meeting. So it never takes the open round. A correction also needs `--round`, since it may reorder the options.

The library signed for `credential.round()`, which is now a register. The key that a client returns therefore carries its round, as a `RoundKey`, and programs that pass that key on work unchanged.
A link also no longer refutes a false manifest, which could name the right register and its own nodes. So the client fetches the register by its hash, and checks the fit, before it reports an opening.
