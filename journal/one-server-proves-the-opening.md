# One server proves the opening

2027-01-10. In force. It builds on [assurances-with-a-nonce](assurances-with-a-nonce.md), and replaces the T + 2 connections that [bug 1304](bugs/bug-1304-the-page-presumed.md)'s fix left.

## The problem

Presuming was deleted, and every page then asked T + 1 servers which round is open. A member made 5.1 connections where 0.6.0's made 1.1 ([1436](bugs/bug-1436-a-later-votes-capacity.md)).
The target is 2,500 members a second on one core of ports, or 0.4 ms each, in a first vote and in a later one.

What a member cost the ports, counted for nine servers and a roll of over 2,000, with a review of under 5 s:

| | connections | requests | bodies of answers before the receipt |
|---|---|---|---|
| 0.6.0, a first vote, presuming | 1 | 3 | 3.4 KB |
| without presuming, a first vote | 5 | 8 | 11.6 KB |
| the same, a later vote (the key comes beside the look-up) | 6 | 10 | 18.4 KB |
| **now, a first vote** | **1** | **3** | **3.6 KB** |
| **now, a later vote** | **1** | **3** | **about 12 KB** |
| the least that asks before it shows a ballot | 1 | 2 | |

The sizes are sums of single answers from a real node: an opening 1,936 bytes, its assurances 1,444, a look-up 1,926 or 112 without its proof, the key 1,128, and a manifest 5,695.
The design was settled before anything was measured, and this table was made afterwards.

## What was built

1. **The first request has a nonce, and its answer T + 1 assurances.** A register has one open round at most, so "this round is open" also says that it is the latest. No new message between nodes was needed.
2. **A later vote's manifest and key come with it.**
3. **So does the member's standing,** which the page treats as that server's first answer to a look-up.
4. **The review's look-up carries the first presence,** and leaves out the proof of the opening, which the page has.

### What a liar could hide, and cannot

| | with T + 1 answers | with one proof |
|---|---|---|
| an abort, a seal, a correction | one of them says that the round has ended, or shows a later opening | an honest server signs only while the round is open |
| a withdrawal | one of them hints, and the page makes T + 1 look-ups | the list is signed, and costs no request |
| a chair's close | one of them shows its receipt | it is in the signed hash. Without a close the hash is that of 0.6.0, whose pages go on using it |
| the time | an honest `Date`, which is at most a network delay old | a liar can hold the proof back, so its dates count from when the nonce was drawn |

The last row errs early, by the time that the handshake took: a ballot hurries that much sooner. In an overload that can be up to 30 s. An older proof is asked for again.

## Options

| | why not |
|---|---|
| Assurances of the register's stage, which would also prove that nothing is open | A page that waits needs T + 1 held requests anyway, or one liar could delay a vote by the length of a hold. And it is a new message |
| Follow a meeting on one connection, with a proof at the end of each hold | The same delay, of up to 20 s, against the promise of T round trips |
| Send the nonce with the look-up of the built-in round, as 0.6.0 did | First and later votes would take two paths, and a later one would begin with a wasted request |
| Drop the review's look-up if the arrival's is under 30 s old | The lab's members would gain, and no real one who thinks for a minute |
| Drop it where a presence is sent | The review would no longer find a ballot from another device, or a new withdrawal |
| Leave the opening's receipt out when there are assurances | It saves 1.8 KB. But nothing else certifies the stage, which a page needs to go on following |
| Enclose the manifest packed | It saves about 3 KB in a later vote. Unpacking is asynchronous, and old Safari cannot. Not tried |

## Measured

Nine servers and two witnesses with all ports on one core, members who think for 10 s, 20 s of ballots, and nobody who comes before the opening. It is the optimised debug build, on a host with a load of 100 to 270.
The first four rows have the same nodes and differ only in the browsers, and were played in turn, twice. No run lost a ballot.

| 300 a second | connections a member | the ports' CPU, ms a member | p99, ms |
|---|---|---|---|
| T + 1 answers | 5.1; 9.4 (void) | 3.3; 2.9 (void) | 426; 836 |
| step 1 | 1.00; 1.03 | 1.8; 1.7 | 349; 468 |
| steps 1, 3 and 4 | 1.00; 1.29 | 1.7; 1.7 | 297; 894 |
| all four, in a later vote | 1.02; 1.02 | 1.6; 1.6 | 248; 362 |
| 0.6.0's browsers, against nodes that also have the port's cheaper requests | 1.00 | 1.2 | 376 |

At 600 a second step 1 took 1.45 ms, steps 3 and 4 brought that to 1.32, and a later vote took 1.34, in single runs.
With the port's cheaper requests, 1,000 a second took 1.0 ms in a later vote, with a p99 of 476 ms and 1.09 connections. The next run, of a first vote, filled the core: 1.3 ms, 946 ms and 2.97 connections.
Members who think for 70 s made 1.01 connections at 300 a second, since the port now keeps a resting connection for 300 s. One who has lost it resumes TLS at the review, and asks nothing more. That was not played.
**So these steps do not reach 2,500 a second.** What is left is the cost of one connection and three requests.

- **A wrong guess.** We took each request for an eighth of a member's cost. Dropping two of five gained a tenth at most, and nothing that shows at 300 a second. The bytes and two round trips are the surer gain.
- Step 2 was not measured apart. With it a later vote costs what a first one does.
- **It costs the nodes' other threads** about 0.3 of a core in all, or 0.03 for each server, whatever the crowd: each signs up to 180 assurances a second. A ballot is shown a nodes' round trip and up to 50 ms later than the opening alone would allow, and one round trip to the member sooner.
- The ballot page grows by 1.6 KB, to 69.5 KB compressed.

## What is left

- **Some pages still need T + 1 connections:** in a meeting, where a chair can soon close, before the opening, on a roll of up to 2,000 in its last two hours, on a device that is over 10 s off, and in a correction, whose page reads the agenda. The lab plays only the meeting, the opening and the small roll.
- If the nodes are too busy to answer a challenge within 1 s, every page falls back on T + 1. That adds load just when there is too much.
- T liars and one honest server that is behind without knowing it can prove an old state. That was so with T + 1 answers too, but there the member's order chose the servers, and here the liars do.
- A node of 0.6.0 signs no chair's close, so it can be the honest signer of a proof that leaves one out. A page goes on to T + 1 servers wherever a chair can close, and hears of it a round trip later. Such a node also ignores a look-up's presence, and hears the next after 5 s.
- An address in debt gets no manifest or key enclosed, so that a flood gets no long answers. A hall behind one address fetches them as before, until its first ballots have paid.
- A member of the lab whom an overload keeps waiting reviews for 1 s and casts. A real one would think first, and need the connection for that long.
- The lab's review lasts 5 s, so its members send one presence. Real ones send one more for each further 5 s.

## What went wrong

- The page's build shortened the name `manifest`, which no answer had used before. The unit tests passed, and the built page fetched the manifest that it had been sent. A browser test that counts requests found it.
- The lab's pages did not wait for an opening: they took a 404 and went on. They now hold T + 1 requests, as real ones do. A benchmark whose first members come early therefore measures a rush at the opening, with 5.0 connections a member.
- At first such a late member sent the ballot with no look-up or presence, and a 503 did not make the lab ask T + 1. Both flattered an overload, and a reader of the tests found both.
- The 280 a second of 0.6.0's "later vote" was measured with `--repeat 2`, which is a meeting, and without the manifest or the key. `--later-vote` plays the real one, and [a patch](patches/a-later-vote-on-0.6.0.patch) makes 0.6.0's lab do so.
- With four cores shared by eight jobs, the lab once hedged a ballot in `generator.test.ts`, and the case of bug 682 with nginx once lost ballots while its nodes logged that they stood still. We put both down to the host, and did not prove that.

## Tests

`web/test/unit/proof.test.ts` has nine kinds of false proof, a held one, an old one, and false enclosures. `browser/assurances.test.ts` reads a real chair's close out of real assurances.
`connections.test.ts` and `generator.test.ts` count connections and requests in Chromium, Firefox and the lab.
