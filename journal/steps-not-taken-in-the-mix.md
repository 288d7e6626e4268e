# Doubled points, masks made ahead, and limbs of 52 bits

2027-01-10. Not in force. The prototypes are patches for release 0.5.0, each to be applied alone. They wipe no secret, and have not been through the taint test.

Times are µs of one thread's CPU, on a crowded 2.5 GHz Xeon, for batches of 133,333. Products are counted by the code. The effect on the servers' CPU after the cutoff is modelled.

| re-encrypting a ballot's 8 points | products | IFMA | AVX2 | the servers' CPU |
|---|---|---|---|---|
| as it is | 4,792 | 22.4 | 60 | |
| writing doubles | 2,778 | 15.6 | 44 | −3% |
| and with the masks made ahead | 434 | 6.0 | 12 | −8% more |

[The patch](patches/doubled-points-and-masks-ahead.patch) has both, with the first prototype of [Groth's argument](groths-argument.md) and of shares that are [scaled for one quorum](fewer-products.md#shares).

## Doubles

A server writes `2·(C + ρ·Y)`, whose encoding needs no square root. Every client must then encrypt its points divided by the power of two that the mix will add, so it is 3% for a change in every client.

A fixed 2⁹ would be wrong. A lone batch has four shuffles, and clients encrypt before the seal decides which applies, so its ballots would decrypt to garbage under valid proofs. The exponent must come from the manifest,
with a lone batch's missing doublings made in public. The claim and the openings need the factor too, which the prototype leaves out.

## Masks made ahead

They must depend on the slot alone. If a slot ever gets two inputs, as after a fork with a lost journal, equal masks match the rows of the two outputs and give away that permutation. Today that is harmless.
So it gives up one defence for 8%, needs doubles, and takes 550 MB a server at 2.4 million. The total CPU is unchanged.

## Limbs of 52 bits

[The patch](patches/limbs-of-52-bits.patch) fills IFMA's multipliers. Times are the best of each of three runs, in ns for eight lanes.

| | 51 bits | 52 bits |
|---|---|---|
| an addition of points | 158 to 165 | 144 to 149 |
| a square | 15.1 to 15.7 | 15.8 to 16.5 |

That is 4% in all, only with IFMA, and [the proofs of the bounds](proving-the-fields.md) would have to be made again.
