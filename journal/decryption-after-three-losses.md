# Decryption after three losses stays as it is

2027-01-08. In force. It corrects a conclusion of [twelve-million](twelve-million.md).

With servers of 8, 4 and 2 cores lost, 12 million ballots took 592 s against 324. The 4-core servers made as many shares as the 8-core ones, and we wrote that a lost server's work does not follow speed.

**That was mostly wrong.** A batch needs shares of four distinct servers, and the two large survivors already gave theirs for 43 and 44 of the 45 batches. The other two seats can only go to servers of 4, 4, 2 and 1 cores.
The same holds for the shuffles.

| server's cores | shares, and seconds each | outputs combined | outputs checked | sum, s |
|---|---|---|---|---|
| 8 | 43, 1.6 | 6, 3.1 | 37, 1.0 | 124 |
| 8 | 44, 1.1 | 13, 2.4 | 31, 0.7 | 101 |
| 4 | 35, 3.4 | 9, 5.5 | 26, 1.9 | 218 |
| 4 | 44, 3.2 | 17, 5.0 | 27, 1.7 | 272 |

Checks run beside the other work, so the phase took 229 s. What policy could take off the last row:

| option | by these sums | why not |
|---|---|---|
| the fastest of a committee combines | up to 56 s | Two servers would combine every batch, and a liar who claims to be fast would attract them all. The simulation gives checks cores of their own, so it would flatter this |
| stand-ins in exact proportion to speed, which is 33 shares | about 54 s | It moves work to links of 100 Mbit/s, and [needs agreement on who has failed](stand-ins-from-the-far-side.md) |

Either saves about a tenth of the wait, where the target of 360 s needs two fifths. Neither is built.
