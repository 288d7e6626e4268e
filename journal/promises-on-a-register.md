# What registers and the early seal change in the promises

2027-01-08. In force.

The brief's promises keep their words. These others of [the list](../docs/promises.md) changed.

| promise | users gain | users lose |
|---|---|---|
| P61, P68: corrections and codes | A slip costs no letters, and one code serves a year | A stolen letter matters for longer. Five lost journals end every vote of the term. A round that has opened needs an abort first |
| P47: changes to the roll | Any desk can repeat any command, and no backup goes stale | A second `reissue` needs a request's name to void the first one's code. A list of moves may be made in part |
| P13: look-ups | A desk does not act on the past | It needs six servers to agree, where four did |
| P45: paper | A member who votes on paper keeps a code for later rounds | A mark does not follow a correction |
| P72: the ballot page | It follows every vote by itself, and liars cannot show an old one | Five connections for each member, where there were two. No preview before the opening |
| P28: rejoining | | After the seal, seven peers suffice only until that round is finished ([why](rejoining-and-successors.md)) |
| P30: phases | A small track takes half the steps | Nothing: with one batch there is nothing to distribute. B15 still speaks of two phases, which every larger track has |
| P31: the coin | Less work after the cutoff | Arrival decides the side of the early seal. That costs under 0.005 bit with 40% known, and whole bits with 90% |
