# Many rounds on one board

2027-01-08. In force.

**The problem.** A round's id is its manifest's hash, and the round owned the board. So mending a title threw away every change to the roll, and each vote cost new approvals and new codes.
The board now belongs to a register ([the specification](../docs/spec-registers.md)). The aim was to leave consensus, the round's state machine and its core as they were.

**The design.** A block is a flat list of markers and sections, and a section has the form of a block. Each round's core is handed its own sections and cannot tell them from a board.
The register's core splits and joins blocks, and holds three rules between chains: copies, openings and facts.

| question | options | chosen, and why |
|---|---|---|
| How does a reader know that a finality has an anchor? | From the manifest, which every decoder would then need. Or from the bytes. | Eight bytes of 0xFF where a view would stand. Receipts, pages, forks and `board.log` kept their types, and no caller changed. |
| When can a new round have a section? | As soon as a pending block approves it. Or once that block is final. | Final. A core has a folder and threads, and a block may be abandoned. It costs one round trip at each call. |
| What is remembered of a finished round? | Its used box keys too, which is 288 bytes with nine servers. Or one entry of 46 bytes. | The entry. A list of prekeys names the number of calls so far, which stops the same race. |
| A liar lists another server's prekey as its own | Refuse the second list. Drop both keys. Or give the later server its next key. | The next key. With the first, a liar who sees the gossip shuts out an honest list. With the second, three liars leave three keys, and no call is valid. |
| What is in `series.json`? | Its own copy of each manifest field. Or a whole manifest as a template. | A template. A field that the manifest gains is the series' by default, and never the chair's. |
| Where does a chair's close stand? | In the round's chain. Or in the register's, and copied. | Copied, like a change. Every act then has one pool, one kind of receipt and one check against the clock. |

**What the draft had wrong.** These were found by reasoning while it was built, before anything ran.

- *Corrections.* The draft looked only at the round that a correction names. Let B correct A, and C correct B before B opens. Then no approved round follows A, so D could follow A, and both C and D would have results.
  The rule is now about the whole vote, and `Propose` names the round that it follows, so that the vote is known even if the text never comes.
- *The stage.* A round that has not opened can refuse a revocation, because of a mark. If that round was then withdrawn, the stage stayed, and a liar could post the refused change. Such an ending now adds 2.
- *The successor.* The draft founded it on the receipt of the last `Handover`, but a receipt does not show that it was the last. And servers signed only a nonce, which any file can copy. It now takes M − T receipts, and the nonce is a hash of the file.
- *The announcement.* Any `announce_ms` above 0 excused a small crowd, so one millisecond did. The least is now a minute. That figure is a judgement, and nothing was measured for it.

**What the first code had wrong.**

- Every series was void. Its template has no box keys, and the check against the register filled in ownerless ones before comparing. The corpus could not show it, since a record checks the called round and not the template. The first test with several nodes did.
- A round took a board with no section for it as stalled, and a new round's servers would have waited for the board to rest before they dealt. Now each final block is told to every live round.
- Each busy round was left an equal share of a block. Six rounds with one mark each then kept a flooded round's block at 228 kB of 1 MiB. Now all later rounds together are left a quarter.
- One liar could have every call refused. A manifest allows no key twice, and only other prekeys were passed over: a prekey could still repeat a signing key or a dead server's ownerless key.
- A mark could enter before `begin_by_ms`, since marks never pass through the register's chain.

**Evidence.** In `crates/core/tests/register`, with instant gossip and a block every 50 ms, a call leads to an open round within 400 ms, with three of nine servers dead. Its seeded test ran 150 seeds of 1,500 steps,
with restarts and up to three pending blocks, and no honest block was refused. It has no real consensus, and all its nodes learn of a final block at once.

**Left as it is.**

- A correction does not inherit marks, which name their round.
- A submission does not say which round it is for. A server tries one other round when a signature fails, which doubles the cost of that check. For any other round the reason is `bad-signature`.
- A question's `rule` and `kind` count as the chair's wording. A motion's majority differs from vote to vote, and `width` bounds what a ballot can carry.
- A lost board has no successor yet. [Its model](rejoining-and-successors.md) is done.

A register has its constituencies' sizes and not their names. The names are a round's, so that a correction can mend one.
