# A desk with no memory

2027-01-08. In force. [Bug 391](bugs/bug-391-a-second-loss-voids-nothing.md) has since changed what names a plain reissue, and [one desk, one store](one-desk-one-store.md) has ended the work in several copies.

**The problem.** `issuer.secret` was a second database beside the board, with 8 kinds of note and 11 of note about a slot. Each copy of the folder was another replica, and nothing kept them in step.
A restored copy gave a second vote ([119](bugs/bug-119-an-older-secret.md)), one desk voided another's code ([207](bugs/bug-207-one-desk-undoes-another.md)), and a move that was cut in half lost its place ([182](bugs/bug-182-a-move-keeps-no-place.md)).
Each fix added a kind of note.

**The decision.** A desk remembers nothing. A request's id is a keyed hash of its words, a new code follows from the seed and that id, and the board takes one change for each id.
A job looks, signs, sends, and looks again until the servers show its request as done. `crates/desk` holds that with no I/O. The 26 setbacks became 10 refusals and two kinds of doubt.

## What names a request

| option | a run after a crash | a second stolen letter |
|---|---|---|
| a random id, noted before sending | the same code, but only in that copy. It is the notebook again | voided |
| a random id, not noted | voids a code that may be in the post, and spends a reissue | voided |
| the half's version | the same as the last: the first run has raised it | voided |
| the day | right until midnight | voided only the next day |
| **the words, and an optional name** | the same code, at any desk and stage | needs `--request NAME` |

Without memory, no program can tell "again, since I saw no answer" from "again, since that code was seen too". So the clerk must say which. This reopens what [bug 120](bugs/bug-120-the-same-code-again.md) closed:
a plain second `reissue` voids nothing. It says so in capitals, and in JSON by `left_over`. A repeat whose effect a later change has undone is called superseded, so it never shows a void code, and running an old list of additions revives nobody.

Paper is the other way round, since a repeat that says HAND OUT is a second vote. A stub that the clerk does not name is drawn at random, so a second run is told the first one's stub.

## Two spellings of one id

The board can refuse only equal pseudonyms, so `01041` and `1041` must share one. But some lists do have both, as two people. Taking the exact spelling whenever `--other-person` is given fails:
`add 1041`, and then the same list again with that option, gives one person two slots. So the first spelling to be added always takes the shared pseudonym, and a desk must learn which spelling that was.
The second half of a request's id is a keyed hash of its first half and the exact id. Either issuer can test it, and the public cannot link two requests by it.

## Other choices

- **Two issuers share the key for pseudonyms.** They already shared the order of the roll. The second now finds the first's slot by itself, so a mistyped `--number` is refused and no longer needs mending.
- **An addition is refused once the other half is revoked.** That replaces the key that nobody has, which took a reissue and three kinds of setback.
- **A move is one entry.** No place is kept, and a list may be moved in part.
- **A free slot is sought from a point that the request's id gives.** With the lowest free slot, 64 additions in flight would all want one. The servers keep the taken slots as runs, so the search is one step.
- **M − T servers must agree,** where T + 1 did. A new process knows no height, so only the overlap of two such sets can show it what an earlier one was told. That holds if M − 2T is more than the liars.
  With nine servers, three liars and three that lag can still show the past. The change then names an old version or count, and is refused.
- **`issuer export` is gone.** It carried a list to a new board, and a vote is now held again on the same one.

**The stage, as drafted, let a refusal become false.** It counted openings and the ends of intake. A mark can stand in a round that has not opened, and refuses a revocation. If that round was then withdrawn,
the stage stayed, and a leader could replay the revocation. So the stage now also rises, by two, when a round ends unopened.

## A wrong guess about memory

One `Credentials` was meant to serve register and round alike, with the index of requests. But a node holds three: the register's, the round's and its verifier's. The estimate for 2.4 million members no longer fitted 1 GiB.

| | bytes for one change, over all copies |
|---|---|
| before registers | 2 × 112 |
| the whole change, and a tree of requests in each | 3 × 256 |
| only its key, place and fingerprint, and the tree in the register alone | 3 × 72 + 96, which still did not fit |
| the same packed, and requests in 4,096 buckets | 3 × 64 + 28 |

## The simulation

`lab/tests/simulation/register` runs real desks against real cores for 40 s of a term, with corrections, aborts, crashes, lost answers, liars who back the most stale server, and leaders who replay whatever a desk has sent.
Its model knows only people and requests. At the end every request is repeated, and everybody tries every code that they were ever given.
Its one failure in the first 60 seeds was the model's: it owed a vote to a member whose second issuer had crashed before showing the code, and had then revoked its half.
