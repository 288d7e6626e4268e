# Credentials: short enough for a letter, quick enough for 2.4 million

2027-01-04. In force, but [changing-the-roll](changing-the-roll.md) adds codes to type, a shorter secret and changes to the roll. [five-commands](five-commands.md) replaces its commands.

**The problem.** A member gets one link. It must let a browser trust no server, so it holds the round's whole id, and it may have
to be typed from paper. The id is the hash of the manifest, and the manifest holds the hash of the roll, so members' keys cannot
depend on the id. Hence two commands: `roll` before the manifest, and `credentials` after it.

**What goes in.** The choices were made on paper:

| content | characters | |
|---|---|---|
| id, member, a 32-byte key seed | 91 | twice the secret that the curve can use |
| id and a 16-byte secret, with no member number | 64 | the page would have to search a 77 MB roll |
| id, member, a 16-byte secret, 2 bytes of check | 72 | chosen |

A 16-byte secret alone would give an attacker 2.4 million targets for each guess, or about 107 bits. Hashing the member's number
into the key brings that back to 128. The check is there for the error message: without it, a mistyped secret becomes "not signed
with this member's credential" after the member has filled in the ballot, which sounds like fraud.

**One seed, not a file of keys.** Every secret is derived from 32 bytes, so there is one small file to guard and to destroy.

**Places on the roll are shuffled.** The board shows which places have voted. If place 17 were line 17 of an alphabetical list,
anyone with that list would know who abstained. The order comes from the same seed, and dies with it and the letters.

**Measured** with a release build on one 32-core host that was very busy (load average about 200), 2.4 million members:

| command | wall | CPU | output |
|---|---|---|---|
| `parmix roll members.csv` | 8.0 s | 53 s | 77 MB |
| `parmix credentials members.csv` | 13.7 s | 57 s | 319 MB |
| `parmix join` | 0.5 s | 0.3 s | |

Nearly all of the second row is making the roll again to compare it with the manifest. That could be skipped, but the mistake that
it catches is 2.4 million letters made from the wrong secret.
