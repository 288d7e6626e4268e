# Bug 709: a restored node withdrew its own approval of the register

2027-01-09. In force.

A tester of the operator's tools found it.

**How it showed.** A node was restored with the backup of a round that had ended meanwhile. It never rejoined the board, and said that it was ready.

**Cause, fix and test** are those of [bug 590](bug-590-a-full-disk-dropped-the-register.md). Here the peers' word came before the node had replayed a block.
