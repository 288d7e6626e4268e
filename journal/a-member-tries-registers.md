# A member tries registers

2027-01-08. In force.

## A hall behind one address

`web/scripts/hall.ts` runs the page's own network code 2,000 times from one address, against ten real servers with T = 3.
Each page has its own connections, chooses for up to 10 s and reviews for 2 s. There is no TLS, and the pages check no signature.
Everything shared four crowded cores, so the times are leads and no more. They are the median and the last, in seconds from the chair's command.

| | receipts | ballot shown | result shown |
|---|---|---|---|
| direct, vote 1 | 2,000 | 4.1, 4.5 | 18.1, 21.9 |
| direct, vote 2 | 2,000 | 6.6, 18.7 | 17.6, 21.9 |
| `deploy/nginx.conf`, vote 1 | 2,000 | 4.4, 5.9 | 18.4, 20.7 |
| `deploy/nginx.conf`, vote 2 | 2,000 | 5.8, 7.1 | 14.0, 14.6 |

No ballot got a 503 or a reset. The chair closed only after the last receipt, so a rush at the close is untried. The leads:

- 18.7 s is nearly the whole least window. A browser test shared the cores then. An address in debt is served on threads of low priority, which may be why.
- Without nginx, 135 and 278 looks for the result were unclear. `/v1/overview` is not among the requests that news pays for, though the page asks it first.
- With nginx, 2,298 and 325 requests for the opening failed on their connection around the result. Pages asked again. The cause is not traced.
- A page asks for the list of rounds once. 17 got no agreement in 5 s, and a real page then says "too few servers answered" until the opening.
  For the same reason it keeps showing an opening time that has been corrected.

Two wrong guesses cost time. The first run blamed the port for a generator that was out of CPU. The next votes extended themselves
again and again, which looked like the hall's doing. No node had dropped or delayed anyone, and it ended with the fix of bug 377.

## A round that changes under a member

These held in Chromium on real nodes, and are now `absence.test.ts` and `correction.test.ts`:

- A ballot with no answer for two votes gets its true outcome, whether it arrived or not, and then the open vote is shown.
- Neither a reload nor a stale second tab carries answers into the next vote.
- Cast after an abort and a correction casts nothing. `parmix submit` asks which round is meant, or says that nothing was cast.

One thing broke: [bug 386](bugs/bug-386-a-page-that-could-not-hear.md).

Not tried: three lying or stale servers on real nodes, a device that really sleeps, and a crowd at a single vote, where news earns no credit.
