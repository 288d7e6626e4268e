# Bug 801: a late member's code went to whoever the list later gave that id

2027-01-09. Replaced by [one desk, one store](../one-desk-one-store.md).

**Found** by a tester of the clients. A desk added Ann as 21. The membership system gave 21 to Bob, and the list was exported again. `mail` sent Bob her link, and he voted.

**Cause.** The list's row counted as a later mend of hers. Names were compared only after an id had passed on by a revocation.

**Fix.** If the desk gave a member's name and the list had none then, the list's row counts only if the words of one name are all in the other. So "LEE, Ann Mary" mends Ann Lee, and "Bob Lee" does not. A mailing warns of each row that it passes over.

**Tests.** `a_strangers_row_in_the_list_mends_no_late_members`, and the tester's case in `tests/cases`.

**Cost.** A late member whom the list calls quite otherwise must be mended at the desk. With no column of names, nothing shows a stranger.
That also hits "John Smith" for a desk's "Jon Smith", as a tester showed. At first only a whole mailing warned. Now every command that reads that row does.
