# Review of constituencies, the embargo and the audit page

2027-01-05. In force. It replaces one decision of [paper-beside-online](paper-beside-online.md). The hole in the pool that it admits [is closed](bugs/bug-49-pool-reads-a-lone-voter.md), and late slots can now enlarge the pool, since they count among all inputs.

An independent reading of the code, as an attacker with three of nine servers, both witnesses, the network and 40% of the members. What held was established by
reading, and not by new tests. Each of the four faults was first shown by a test that failed. None needed a change of format.

## What was found

**1. Witnesses counted towards T + 1.** T bounds the servers that lie, and a witness may lie beside them. But several readers took the word of any four of the eleven *nodes*. So three servers and a witness,
or two and both witnesses, could:

- serve a false `result.json`, and so make the audit page say "The count fails the check", and `parmix verify --follow` fail, on a right record;
- claim a record at a height that never comes, so that neither ever finished;
- have `parmix approve` tell each operator that a new round was over and should be removed, put off `retire`, and set the stage that `status` shows.

No wrong record could pass. Only servers count now (`Client::attested`, and the same in `survey.ts`). A witness's word is still used when too few servers answer, and is then not taken as sure.

**2. A second paper ballot.** Ed25519 is deterministic, and a change that is sent again gets its old receipt. `parmix issuer paper` relied on a look-up to notice an earlier mark, but three liars and one server that lags
can show a marked member as unmarked. The command then said HAND OUT again. So did two desks at the same moment. The totals could still not exceed the marks, but papers that are never returned leave room.

| option | verdict |
|---|---|
| A note in the issuer's folder | It does not cover a second desk. |
| A nonce field in the mark | A new format, in both verifiers and the checker. |
| A fresh nonce in the mark's signature (hedged Ed25519) | Chosen. The second mark has other bytes, so it is refused as `on-paper`. Our library cannot do it, so it is ten lines in `crypto/sign.rs`. |

The price: if a run ends UNCERTAIN and its mark lands during the next, that one does not say HAND OUT. It says to hand out only if no desk has, as it already did if the mark landed before it.

**3. `fewest_ballots` could abort a well-attended round.** Set at the top, it went to every constituency, and half of it is assumed known in each. With 20 branches of 40 members and `fewest_ballots = 50`, a turnout of 50% gives 400 ballots
and a crowd of 0 in every branch. No pool suffices, and the whole round aborts, at any even turnout up to 66%. `explain` said that 200 ballots were enough. That held even if only one branch had a count of its own.

The setting now reaches only constituencies that are counted apart. `propose` refuses a plan that aborts at its own lowest turnout, and `explain` warns if a manifest aborts at twice its `min_inputs`, which the approving bodies see too.
Lowering `assumed_known` instead would have switched off the ballot page's warning of a tiny crowd.

**4. `parmix result` gave only the common questions' anonymity.** Unless results were by constituency, its table showed the whole round's crowd with no caveat, while a local question might hide a voter among three. It now names the least local crowd.

## What held

| attack | why it fails |
|---|---|
| Differences of tallies, between columns, pools or attempts | `partition.rs` reads only the manifest and the seal. Each kind partitions the inputs, and a remix keeps its track's inputs. |
| Pad with late slots, or steer the pool with them | They enter neither shortness, nor the crowd, nor the order. |
| Abstain to steer the pool | A constituency that is not short covers its own need, so joining a pool only adds to its crowd. |
| Move a ciphertext to another track or member | The proof binds the member, the member's slot fixes the constituency, and step 0 is computed from the board. Copying single columns under one's own `r` yields only what the copier could compute. |
| Tag by the padding of local columns, or by a malformed part | The padding is in no track. A spoiled part spoils no other, and marks only its own sender. |
| See one region's result, and stop another's | One release covers every track of questions, and aborts end before it. |
| Learn something under embargo | Shares, combining and endorsing all need an `AcceptedMix`, which only a released attempt gives. An offer of an output is invalid until then, so there is no guess to check, spot check or accuse. Nothing is made ahead, so nothing can be served. |
| End the embargo by a block's time, an extension, a fork or a restart | Voters compare the *latest* deadline that a block passes with their own clocks, also in the sealing block. Each side of a fork needs three honest voters. |
| Two outputs for one slot, or one for an input that lost | A draft is released only if its input's blobs are those of the final source. Both halves pass the journal under one lock. |
| Two proofs under the same nonces | The nonces follow from the secret, the slot and the input, and so do the output and every challenge. Another input gives unrelated nonces. |
| Swap a comment, or confuse short and whole | Proof, signature and leaf take the same chain. A whole chain starts at zero, which no hash gives. A short block has one cut, and nodes decode only whole ones. |
| A second packing | `unpack` refuses any length but the least, and any bytes left over. |
| Vote online and on paper | The state machine orders the two, and each excludes the other. |
| Have the audit page pass after a lie or a crash | Only a helper's explicit "yes" counts, and `conclude` wants one for every block and every recorded offer. Pages are certified, and blobs are checked by name. |

## What is left

- **This attacker can read a chosen ballot, and no rule stops it.** Half of the lowest turnout of a constituency, with the network to keep the others out, leaves one honest voter in a track. That is 10% of its members at a lowest turnout of 20%.
  It shows in the turnout, and those who are kept out get no receipt.
- **A pool moves that trust to another constituency.** Whoever holds the smallest one that is not short can read the lone voter of a short one, with no member there and no hold on the network. Pooling with more would
  cost more regions their own result, and only raise the number. `docs/security.md` now gives both.
- **Plain NTP can be forged,** and moves the cutoff and the embargo with it. The guides now ask for NTS. Nothing checks that it is on.
- **A shuffle's journal entry is trusted once it can be read.** A start syncs its folder, but if that sync fails in a run, the job beside it may read the entry before the node stops. A second shuffle would also take a power cut and a fault in the arithmetic, so we left it.
