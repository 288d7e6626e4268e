# The page on the network

2027-01-05. Replaced by [what-a-page-knows](what-a-page-knows.md). For the ballot page, it replaces the timing of [slowest-receipts](slowest-receipts.md), which `parmix-client` keeps. The rules are in
[the specification](../docs/spec-clients.md). [the-end-of-a-backlog](the-end-of-a-backlog.md) replaces its pauses.

## The problem

Real browsers stopped version 2 at 500 members a second. Chromium made 5 TLS connections on a quick visit, and 15 if the member took a minute: one for the
key, four to ask whether the code was used, and more after a fixed 300 ms. A reset did not slow the page at all. A page that waited polled all nine servers,
and one server's clock could make it send to four.

## What was chosen, and what was not

**The key is in the page.** `parmix pages` fetches it. If no node has it yet, the command warns, and the pages fetch it themselves, for a third connection.
Failing instead would have stopped an organiser whose nodes are down, for a page that is slower and no less safe. Two nodes may hold different certificates
for one key, so the pages no longer follow from the manifest alone. `pages.json` holds the certificate, and `parmix pages --like` builds from it.

**One server answers the look-up,** if it only bears out the device's clock. After an answer that does not, the page asks one more server, and T + 1 only after two.
Going straight to T + 1 would let three liars more than double the connections of a third of the members.

**The review opens the ballot's connection with a second look-up.** `<link rel=preconnect>` needs nothing of the server. But it is only a hint, and a page cannot tell whether it
worked. A request finds a dead server, and measures the round trip, before Cast. So only a server that fails in the last few seconds, or answers look-ups and
swallows ballots, costs a hedge. The port needs one exception for it, `?keep`.

**The hedge is 500 ms and one and a half round trips, to T more servers at once.** One more at a time would save handshakes. But with three liars, one member in twelve
would then wait for two hedges, which is past 1.5 s.

**Each member has a stride.** On a plain ring, the server after three failed neighbours gets four times its share.

**The first T + 1 requests are free, and the rest wait.** The pause is the ballot's age, from 1 s to 16 s. With a cap of 2 s, a minute at ten times a capacity of 400 a second would leave
200,000 members making over 100,000 requests a second. A look-up makes good only one failure, since the port sheds before it knows what a connection is for, and every look-up that gets through takes a
ballot's place.

**In the last 5 s, pauses are an eighth as long.** A flood calls for many tries before the cutoff, an overload for few, and a page cannot tell which it is in. Since the pause follows the age, a ballot begun
5 s before the cutoff gets at least twenty tries, and one that has waited a minute about two.

**A waiting page asks for no status.** It says what became of its own requests, and has a button that asks the servers.

These were chosen by reasoning and by counting requests. No rival was built. The lab's browsers copy the rules, and [the benchmarks](../docs/benchmarks.md) have their results under load.

## Measured

Requests in a ballot's first minute, from the page's own code in simulated time, with a round trip of 100 ms. The median of 20, and the range:

| every server | version 2 | now |
|---|---|---|
| resets the connection | 279 | 13 (13 to 15) |
| says "busy" | 45 (39 to 67) | 13 (12 to 14) |
| is silent | 34 (32 to 35) | 12 (11 to 13) |

`web/test/browser/connections.test.ts` counts on the wire between Chromium and nodes that serve TLS: two connections, or three without the key. The ballot travels on the second.

`npm run bench:cutoff` casts from Chromium 250 ms before the cutoff, on loopback, with the member's first three servers paused and the device's clock two hours slow. In three runs on three busy cores, all 12
ballots counted. Their receipts took 208 to 348 ms in two runs, and 875 to 885 ms in the other.

## Wrong guesses

- The first rules shortened every pause in the last 5 s. A healthy ballot at the cutoff would then have gone to a further server every 100 ms while it waited for its block. The short pause now applies only while
  fewer than T + 1 requests are open.
- The first rules let clocks agree within 10 s, as the countdown does. Liars could then have moved the 3 s in which the page hurries right off the cutoff. It now looks for T + 1 within 1 s.
- One failed request is not one connection. After a reset in the handshake, Chromium connects once more by itself.
- The test's count rose to three when the port began to keep accounts: the test's own polling had put 127.0.0.1 in debt, and a debtor's connection is not kept. A member on a mobile network's address may pay the same.

## What it costs

- If a member's first two servers have both failed, which is one member in twelve with three down, the page cannot say at first that a code is used or revoked. It says that it does not know. Cast then gets the true refusal.
- A lying first server can hide a stolen code's use until the member asks for more servers, or casts.
- A device that is more than 1.5 s slow, whose review was not in the last minute, may not hurry at the cutoff. Its hedge still comes within a second.
- When an outage ends, a page that has waited long takes up to 16 s to notice.
