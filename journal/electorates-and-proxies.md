# Electorates and proxies

2027-01-10. In force. The format is in [Part 6](../docs/spec-rule-books.md).

A register gives each member one code for a year. A conference of delegates, or a vote of those who have paid, still needed a new register and new letters. A proxy needed the member to hand over that code, and with it every later vote.

## Both are lists in the manifest

The bodies then approve them with the vote, the round's id covers them, and a page or a verifier needs no further proof. The board and the desks' protocol do not change.

| option for the electorate | why not, or why |
|---|---|
| A mark on the board for each member left out | 2.4 million entries for a vote of 300 delegates |
| A digest in the manifest, and a file beside it | One more file for every node, page and verifier to fetch, and to lack |
| A bitmap | 300 kB at 2.4 million members, however few may vote |
| **Runs of slots, as text** | About 8 bytes for each scattered delegate, and a few for a whole region. The worst case, a random half of 2.4 million, is about 2.4 MB, and `propose` warns from 100 kB |

Intake does a binary search of the runs, and nothing in a round without them. A series carries the list in its template, so it is fixed for the meeting. Admitting late arrivals needs a power of the chair or the desk over the electorate, which would also let them shape a crowd. We did not build that.

A meeting of 300 delegates, of whom 200 voted, took no longer on a large roll. These are two votes each, on five nodes that shared three cores of a busy host, with the dev build. The close includes its notice and the closing period.

| roll | `series.json` | `propose` | from the call to the first receipt | from `chair close` to the verified result |
|---|---|---|---|---|
| 300 | 4.2 kB | 0.1 s | 0.8 and 0.7 s | 9.2 and 9.5 s |
| 240,000 | 6.0 kB | 0.8 s | 0.7 and 0.7 s | 8.9 and 8.8 s |

Of 40 respellings of a list of proxies, 23 were accepted and 17 refused, among them ids with a decimal point or an exponent. That run looked only at whether `propose` took the file.

`propose` turns ids into slots from the desk's own files and its copy of the changes, with no node. A cached file of slots was dropped, since it could go stale against the list.

## A holder's code is a second key to the member's slot

| option | why not, or why |
|---|---|
| A reissue to the holder | It is for the whole term, and the holder gets a code for each member |
| A new kind of change on the board | It could be lodged late, but touches the desks, two issuers, handovers and both verifiers |
| A key derived for the vote, and mailed | A second letter, and a secret that the issuer must keep |
| **The holder signs the member's number plus 2³¹** | No new secret, and the same length. The slot still takes one ballot |

The proof of the encryption is bound to the member's plain number, and the signature to the flagged one. So the checks after the signature, the tracks and the receipts needed no change.

**The first ballot stands.** Many rule books let the member override their proxy by attending. A receipt here means that a ballot is counted, and we keep that. The guide says so.

**Ballots by proxy hide nobody.** A holder of 20 proxies knows 20 ballots. They are left out of every count that guards a crowd, and added to the known inputs.

The organiser could list a proxy that nobody gave. The member's own page says that one is listed, and the record shows the slot. That is all the defence there is.

## New codes in a small electorate

The issuers' allowances of reissues and late slots are for the whole roll. In a vote of a few hundred delegates they would let the issuers vote for all the electors but one, and so read the last ballot.
So only the electorate's share of those allowances counts towards a crowd, and at least ten (spec 6.3). Further inputs with new codes are mixed, and count as late.
