# Version 5 on older registers

2027-01-10. In force.

Letters name a register by its hash, and its file has a version. 0.5.0 required a round to have its register's version, so a new version would have meant 2.4 million new letters.

| option | |
|---|---|
| Found a successor register at the upgrade | It needs every body's and issuer's signature for a mere upgrade, and a new board |
| Rewrite the file | Its hash is in every code |
| **A register holds rounds of its own version and of later ones** | Chosen: `>=` where there was `==`. So each new rule of the register's own chain must also hold on a register of version 4 |

Tags keep the number of the version that brought them in, so no old hash moves. `vectors/version-4` keeps three records as 0.5.0 wrote them, since the corpus's own records of version 4 are made by today's code and would drift with it.
