# The formats of version 4, settled before they are built

2027-01-08. In force. Decided on paper: none of it has run, and no figure here is measured. [the-early-seal](the-early-seal.md) replaces what it says of batches.

**The problem.** Registers, the early seal, static records and the rulebook all change formats, and are to be built side by side in one protocol version. A record of version 3 must stay a special case for one verifier.
The result was a draft that stood apart from the specification. Most of it is now [registers](../docs/spec-registers.md) and [mirrors](../docs/spec-mirrors.md), and [one format](several-votes.md) is in no release.

| question | options | chosen, and why |
|---|---|---|
| How does one board hold many rounds, whose records stand alone? | Tag each entry with its round, and prove each absence. Or keep a running hash for each round in every header. Or give each round a chain of *sections*. | Sections. One has the format of an old block, so the state machine, short blocks and `board.log` need no second form. Running hashes would grow every header with the rounds, and give no proof of one entry. |
| How does a round's verifier know that no change was left out? | Carry every block's header. Or have the round's chain name the register's tip. | A link entry. Headers cost 92 bytes for each block of every other round, for a year. |
| Where do deals go? | The register's chain, or one for each key. | One for each key. Otherwise the fiftieth vote of a meeting carries 49 other keys. |
| What stops a refused change from being replayed? | The latest opened round, as first planned. Or a stage that also counts seals. | The stage. With openings alone, a reissue that is refused as `already-submitted` becomes valid at the seal, and a liar can then post it. |
| Box keys | Fresh ones in each key's own chain. Or prekeys. | Prekeys. A server that is down when a key is made must still get its share later. |
| The assignment | The serial permutation, or a keyed one. | A Feistel network over tables from the coin. Its halves are at most 65,536, so the tables are 4 MiB at worst, and no row costs a hash. It is not uniform over all permutations of a tiny track, which matters to nothing: such a track has one batch. |
| Early batches, before N is known | Size them by the roll, or by E. | By E, with half of what the rule would allow if no ballot followed. The real seal still checks. The factor of two is a guess, and the first simulation should test it. |
| Numbers of early batches | From 0, or from 2³¹. | From 2³¹. The tracks, and so the ordinary numbers, are not known until the real seal. |
| One statement for many small tracks | All or nothing. Or pass over what no longer applies. | Pass over. One takeover in 400 tracks would otherwise void the statement, again and again. |
| A result that servers can sign | Round the floating-point figures. Move them to an unsigned file. Or work them out in integers. | Integers. Rounding only moves the disagreement to the boundary, and programs read `anonymity` in `result.json`. |
| The round id's tag | `"parmix v4 manifest"`, or the old one. | The old one. The id covers the `version` field already. |
| `federation.json` | Version 4, or unchanged. | Unchanged at 3. Its id is in every node's folder, and nothing in it changes. |

**Least sure.** The successor of a lost board (5.8) rests on which certificates seven nodes can still show, and has no model. A change that is final may have its certificate only at the client, so nodes may have to store it before they answer.
The order of `Withdraw`, `follows` and `Approve` is what keeps two results of one vote apart, and should be in the same model.
