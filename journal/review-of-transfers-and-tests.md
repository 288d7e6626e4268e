# Transfers, arithmetic and changed tests, checked independently

2027-01-05. In force.

A reading of what changed after `2de03ec`: the [transfers](pieces-and-windows.md) as an attacker with three servers sees them, the
[arithmetic](fewer-additions.md), and every change to an existing test.

## Transfers

An author is demoted once T+1 servers say that they are starved of its offers. Liars supply T of those words, so the rule needs an honest
server's word to be true. Liars had two ways to make it false. Both cost only time. Each has a test that failed first.

| attack | fix |
|---|---|
| Liars announce an honest blob's pieces and stall, one after another. The checker reports the author without having asked it. | A download is starved only once it has asked every holder in vain, or cannot ask it. |
| A liar's offer has an honest blob's hash with another length. Nobody can get that blob, and reports named only the hash. | Reports name the length too. |

The second fix first made a liar that rations cost 247 s in simulation. On thin links the model gives downloads other lengths than the board has,
so no report matched an offer. The model now maps them back. With the old rule it then gave the old figures, which shows that the mapping hides nothing:

| one liar rations; six seeds | simulated seconds |
|---|---|
| the old rule | 123 to 133 |
| every holder must have been asked (chosen) | 122 to 132 |
| also ask holders first once a request is overdue | 123 to 124 |

The last is a little better, and was left out as more than the fix needs.

We found no way to get false bytes stored or relayed. Each piece is checked against the blob's name before it is kept, the last piece fixes the
length, and the whole is hashed again before it is written. Pieces stay in memory and a blob is written by renaming, so a restart or a full disk leaves
none half written. A node relays only what it got from peers, so its own shuffle still leaves only through `release`. Lengths and ranges in
requests cannot overflow, and announcements are cut to 32 blobs. Reports never lead to blame.

**Left:**

- A report counts for as long as its author is present. With T liars, one honest server whose link fails for a second or two demotes an honest author.
  Such demotions come before those for slowness, and there are at most T in all, so they can keep a slow liar from being demoted.
- A liar that gives one piece just before each limit is never reported, and is left to the timeouts. No test plays that: the simulation's drip never completes a piece.

## Arithmetic

Nothing was found. No check became cheaper than it was: the changes compute the same sums in another order, and cached roots are still checked on every use.

- We derived the new AVX2 bounds again. The worst column reaches `96·2⁴⁴` units of the `2⁵¹` that exact rounding allows.
- The digits of a public sum are right for zero weights, an odd number of weights and an unsigned top digit. A point that fails to decode fails the sum.
- A table's shared inversion never meets zero, since the addition formula is complete, and its points are public.
- A shuffler's roots go through the same oblivious sort as its rows, in a buffer that is wiped on failure, and depend only on the published encoding.

The taint test cannot run IFMA code, so that backend's constant time still rests on reading it and on the timing example, which we did not run.

## Tests

| change | verdict |
|---|---|
| The judge ignores a liar's offer that a node saw after the ending. | The old rule was wrong: such an offer cannot be recorded. But the offers also vanished from `shuffles.jsonl`, and so from the independent checker. They are listed again, marked `after_ending`. |
| The judge accepts `replaced` and `revoked`. | Looser: any change to a slot excused refusing its new credential too. It now goes by version, and also catches a counted old credential and a change to a used slot. |
| The simulation's queues | Looser: several senders of one blob counted once. Each counts again, and the same bounds hold. |
| The simulation's pieces, ticks and relayed statements | As strict. |
| A flood's endless body fits the larger limit of a bundle. | Looser. A body over the limit is back in the flood, and must get 413. A stalled request can now hold 32 KiB, about seven times as much as before. |
| No test cut a backup short any more. | Looser. Restored, for the file and for its ciphertext. |
| A page's size: 150 KB became 70 KB compressed. | Looser, and **still so**: two pages have 157 and 172 KB. The limits are now 175 KB, and 62 KB compressed. |
| Auditors on a thin link get a quarter of it, where they got nothing. | Another policy, pinned as exactly as the old one. |
| `drain/seal.rs` demands that no number of empty blocks seals a ballot out. | Stricter. A new case keeps the demand that the seal comes. |
| `attacks/status.rs` loses three journals. | As strict: two must now recover, in a test of their own. |
| The client's bound on submissions near the cutoff went, with its test. | As strict: its successor sends many past two silent servers, and bounds the requests. |
| `--stop-on-failure` | As strict: a failure ends the process, as it always did. One test covers the default, which starts the round again. |
| The summary's words on overload | Stricter. The exit code is unchanged. |
| `transfer/tests.rs` | As strict. Nothing sent a false piece of a long blob over a socket, and now a test does. |
| The checker excuses an offer that no honest node saw until one had seen the ending. | Right, for the same reason as the judge. It still holds honest servers to every offer. |
| The checker owes a result after four restored nodes. | Stricter. |
| Eight restored nodes no longer begin a board while three are away. | Less is demanded, on purpose: that start allowed a fork. A new test demands that they wait. |
| The checker's parsing, the board's simulation, browser tests and two mutations | As strict. |
