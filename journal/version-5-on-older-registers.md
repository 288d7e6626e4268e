# Version 5 on older registers

2027-01-10. In force.

Letters name a register by its hash, and its file has a version. 0.5.0 required a round to have its register's version, so a new version would have meant 2.4 million new letters.

| option | |
|---|---|
| Found a successor register at the upgrade | It needs every body's and issuer's signature for a mere upgrade, and a new board |
| Rewrite the file | Its hash is in every code |
| **A register holds rounds of its own version and of later ones** | Chosen: `>=` where there was `==`. So each new rule of the register's own chain must also hold on a register of version 4 |

Tags keep the number of the version that brought them in, so no old hash moves. `vectors/version-4` keeps three records as 0.5.0 wrote them, since the corpus's own records of version 4 are made by today's code and would drift with it.

## Rounds that meet the upgrade

| the round of version 4 is | what happens | why |
|---|---|---|
| proposed | `approve` refuses it | |
| approved, and not open | No node proposes or votes for its opening, and its status asks for `parmix propose`. That makes a correction, which keeps the letters and the paper marks | Opening it would need the old closing rules, which are deleted |
| open, or not yet retired | The package is not replaced, and the program does not start | A published round can still need a remix, and so the old prover |

To know that a round has opened, we first meant to compare the clock with its opening. But a round that waits for another, or whose nodes were down, is past that time and unopened, and its operator would have had no way on. The register's cached sections are never synced. So the node reads its own blocks, read-only, and only if it holds an unretired round of version 4.

A node that was away at the opening does not know of it, and starts. It then counts as one of the three faults.

**A series takes two steps,** which a tester found after the guide had promised one. Only the bodies can end a series, and we kept that: an organiser who could replace one in mid-meeting would have a new power.
