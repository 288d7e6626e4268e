# Bug 36: one issuer's revocations filled every node's memory

2027-01-06. In force. Fixed.

**How it showed.** A reviewer of the board and a tester of scale found that one of two issuers can revoke its half of every slot. At full size that was about 880 MiB on each node, and again at each restart.

**Cause.** Every change to the roll stays in memory, and no rule limited revocations.

**Fix.** Each issuer may revoke as many halves as it may reissue, and in any case a tenth of the members, up to 1,000, so that a round with `reissues = 0` can still revoke. The next gets `too-many-revocations`.
The limit follows from fields that the manifest has, so no round's id changes.

That alone was not enough. At 384 bytes a revocation and 565 a reissue, the default allowances came to 230 MiB, which a node holds twice. So a change is now one row of 88 bytes,
in a sorted list for each 64 slots. One issuer's default allowances take 50 MiB at full size, and `expected_peak` counts them twice. With two issuers it counts both, which adds 98 MiB: an honest one may need its allowances too.

**Tests.** `one_issuer_cannot_use_up_a_nodes_memory_by_revoking_its_half_of_every_slot`, the corpus's `too-many-revocations`, and `the_changes_take_about_the_memory_that_is_set_aside_for_them`.

Run again on live nodes and scaled by the allowance, the tester's script passes. With a budget of 1 GiB and 40,000 of each, a restarted node grew by 183 bytes a revocation and 266 a reissue,
which includes its cache of blocks, not yet full. One run with 80,000 and no budget gave 179 and 1,199. The second figure is unexplained, since both kinds take the same row.

**A fault of the fix.** Two issuers with too long a list spent their allowances on different members, and a refused revocation of a half-added member still voided the code. `revoke` now
changes nothing unless the allowance is enough for all, by the folder's own notes. Another copy's revocations are not in that count. The test is
`nobody_is_revoked_or_loses_a_code_unless_the_allowance_is_enough_for_all`.

**Cost.** A new rule of validity, in both verifiers. An organiser who may have to revoke more than a tenth of the roll must raise `reissues` beforehand, or propose a correction.
