# One plaintext for each ballot

2027-01-04. In force.

**The problem.** Every cost of a round grows with the number of points in a plaintext, and a point carries 30 bytes. The
main job has one choice of 3, up to 4 of 12, and a 140-byte comment: at five points that leaves ten bytes for everything
but the comment. Comments may contain NUL, so zero padding cannot mark their end. And if a ballot had two plaintexts, two
verifiers could disagree on whether the odd one counts.

**Options**, compared on paper:

| layout | main job | why not |
|---|---|---|
| a byte a choice, two bytes of comment length | 147 bytes | grows fast: a full ranking of 20 takes 20 bytes, against 13 |
| one mixed-radix number for all answers | 143 bytes | the tightest, but needs big integers and binomials in three languages |
| bit fields, comment filled with `0xFF` | 142 bytes | chosen |

`0xFF` never occurs in UTF-8, so the fill replaces the length. A set of options is a bitmap or a list of slots, whichever
is shorter: 12 bits against 16 in the main job, 1,000 against 20 for two of a thousand.

**The leading bit.** Without it, a form whose fields fill its points exactly could have no spoiled plaintext at all, and a
rehearsal needs one for every form. With it, all zeros is always spoiled, as is the identity point. It costs a message
board one byte: 149 bytes of comment fit five points, and 150 do not.

**Decoding** reads leniently, encodes the result again and compares. That is one rule in place of six (order, repeats,
gaps between slots, spare bits, fill, limit), and other implementations can copy it. It is fast enough: 2.4 million
ballots are decoded and counted in 52 ms on one 32-core host. A test decodes all 65,536 values of a small form's fields
and finds each of its 2,100 ballots exactly once.

**One point for each answer** (2027-01-05). About 4,000 points decode to the same 30 bytes. We had waved that away, since a member
"could as well use the comment". That stopped being true when comments were mixed apart: the counter was then a 12-bit tag on the
answers, which a buyer could ask for and find in the record. In a track without comments, a row is now spoiled unless each point has
the least counter. A tagged vote thus does not count, so a buyer gets nothing but an abstention.

The check tries three lower counters for each point on average, whatever counter its maker chose, eight at a time on the vector
backends. We did not apply it to rows with a comment, which have room for any mark.

**What this does not prevent.** A rare set of answers is still a tag, and a member can still prove their vote by giving up its randomness.
