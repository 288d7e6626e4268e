# Threshold decryption, and keeping its shares out of the record

2027-01-04. In force.

**The problem.** A share is five points a ballot, and four are needed: 640 bytes a ballot, 1.5 GB for 2.4 million. Every mirror and
every auditor would fetch them and decompress them all, and so would each server that vouches for an output.

## Options

| what proves an output | bytes a ballot in the record | µs a ballot to check |
|---|---|---|
| Shares with a proof for each point (counted, not built) | 2,560 | not measured |
| Shares with one folded proof each | 640 | 323 |
| One folded *claim* about the plaintexts, endorsed by T+1 servers | none: 2,752 bytes a batch | 78 |

Times are medians of five runs of `parmix-lab bench` on one core of a busy host, where a decompression took 5.8 µs. Making a share took 129.

Both of the last two are used. Shares travel to the one server that combines them, which needs their proofs to name a liar.
Everyone else checks the claim, which trusts no server.

**The danger in a claim** is that endorsing it decrypts a point. The first sketch of the interface had `claim.endorse(share)`, and a
claim could be read from bytes: a liar could have offered a member's `rG` as `A`. Now `decrypt::endorse` takes the batch and the
plaintexts and computes the claim itself, so there is no call that endorses what another server said.

## Combining

Decompressing 26 points is about 130 µs of it, so the shares' proofs are checked in the same pass. What is left is the
interpolation. Lagrange's coefficients for server numbers up to nine are fractions of small integers, and whole numbers when the servers are
consecutive. Dalek's multiscalar multiplication of five points took 28 µs, or 140 a ballot, so small coefficients are applied by
doubling and adding, and a denominator by one multiplication.

| servers | coefficients | µs a ballot, all of `combine` |
|---|---|---|
| 0, 1, 2, 3 | 4, −6, 4, −1 | 170 |
| 5, 6, 7, 8 | 84, −216, 189, −56 | 186 |
| 0, 1, 7, 8 | fractions | 247 |

These are the least of 25 tries on 2,048 rows, with a decompression at 5.06 µs. So a schedule should prefer consecutive servers.
Scaling every share by 8!, as Shoup does for RSA, would remove the denominator for all quorums. It was not tried: it changes the
format, and the integers outgrow the gain as servers are added.

Wherever a full multiplication is needed anyway, in a share or for a denominator, the scalar is halved and the points are doubled and
compressed together: 0.63 µs a point against 5.05.
