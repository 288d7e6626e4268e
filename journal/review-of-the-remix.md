# The remix, read as an attacker

2027-01-05. In force. An independent reading of [the remix](remix.md), by an attacker with three servers, the network and many known inputs.
Each numbered finding has a test that fails without its fix.

## Found and fixed

**1. A follower could wait for the lost blob for ever, with the remix long published.** It started again for the later record, but handed out checks
after each page of blocks, and after reading back its own folder. Whenever that point lay before the remix, it asked for the replaced attempt's blobs, and
`verify --follow` has endless patience. It needed no liar: a follower that has reached the first ending always stands there. A liar could also end a page
there. The corpus missed it because its nodes serve the whole board as one page. A follower now checks nothing until it has read every remix that it knows of.

**2. Liars could stall a follower of a round that had no remix.** If only they answered `/v1/records` within two seconds, once, the follower went after
"a record from block 2⁶⁴ − 1". The honest answers that followed said "no remix", which was no reason to start again. A follower fills its own link, so
such a moment may come by itself. Word from T nodes or fewer now counts only until more have answered, and is then taken back. After that the news only moves
forward, so nobody can restart a stream again and again.

**3. A served result could say anything but the first tally, if it changed one batch number.** That held in rounds with no remix too: the round, the inputs, the
blame, the roll's changes and the comments' counts all went unchecked. It takes more than T nodes, but they are what this check is for. The two results must
now differ only as a remix makes them differ. My first fix dropped the comparison of batches, and the corpus caught that.

**4. One lost blob could buy a second remix, of the other track.** At the ending a node deleted every offer outside the record, also those that it had
accused. A remix of the comments opens the board to statements on the answers, so a liar could then add the last accusation, and put into the record a blob
that its honest accusers had thrown away. Offers with an accusation now stay.

**5. A rehearsal's pause could end unnoticed.** One run of three paused liars and a lost disk took 4 min 11 s over decryption, and then published with no remix.
Its report says that eleven nodes served the result, so the three were not paused any more. I played it again. Two batches stood still, as they should, until all three
liars woke in the same tenth of a second: the second in which the shell that had started the rehearsal in the background exited. The nodes shared the
rehearsal's process group, and the kernel continues a group when it is orphaned. Each node now has a group of its own. The first run's logs are gone,
so for that run this is an inference. My first guess, a chain of 30 s stalls on requests to the paused servers, was wrong.

With the pauses holding, that round (3,000 ballots, comments apart, on a quiet board) was played once through the real ten minutes. The remix came 659 s after
the loss, the answers 3 s later, and a following auditor had verified the record 679 s after the cutoff.

`parmix fetch` still gives up on a lost blob after a minute, but now says that a remix follows and how to wait for it.

## What held, by reading

| attack | why it fails |
|---|---|
| A slot, a shuffle or a confirmation of the old attempt is used again | Batch numbers are new, and are in every slot and offer. The state machine knows only the latest attempt. |
| A share or an endorsement of something half mixed | Both need the `AcceptedMix` token, which only a released attempt gives. A remix begins unreleased. |
| The comments are decrypted early, side by side or through a remix | They wait until the answers have once been published, which is never taken back. |
| A shuffle made in advance gets out | It stays in memory, and is released only for the very blob that became final. |
| Strict secrecy, a fork and a remix | The journal pins the coin, and one digest for each attempt. Two sets of seven share five servers: one more than three liars and a lost journal. |
| A remix from three faults, by an accused offer, or a true hash with a false length | Every accuser stores the blobs first, and a blob is stored only under its own hash and length. |
| The same by naming many blobs, or by trickling | One name is pursued for each server. An overdue request is also sent elsewhere. |
| Consents that are collected, or falsely dated | They must lie within five minutes of each other, and voters refuse old ones. A gatherer leaves out those far from its own. |
| An abort after a remix, or a result taken back | `mixed` stays set, and the ended state is kept beside the running one. |
| A receipt dropped by rejoining on seven answers | The node holds the final seal, and its bound is above the seal's view. Every receipt is of an earlier block. |

## Left

- A served result that claims a later remix than the follower's record cannot have its blame or its anonymity report checked. Its counts are checked.
- Finding 4 remains for an offer whose honest accusations were all still on their way to the board at the ending. It costs one more remix, after a first.
- A node that restarts during a remix tidies again as it replays the first ending. A liar who named, in a beaten offer, the hash of its own later shuffle could
  have that deleted. It too costs one more remix, after a first. I did not try it.
- A named blob counts as one that the mix needs, so a server whose disk is full stops when a liar names one. I did not try it.
- A follower that learns of a remix after the result without that result's height, and hears nothing more until the next result, waits for the earlier record.
- After a remix of the answers, a follower gives no early verdict on them. The final one is unaffected.
- A rehearsal that gives up prints the last thing that any node waited for, which may be long over.

## Not looked at

The second verifier, the anonymity report's arithmetic, retiring, the public pages, the board's guard beyond `join.rs`, and its model. I ran no new simulations.
