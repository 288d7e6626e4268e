# Bug 1328: a large import failed after its yes, and one reader hung every clerk

2027-01-10. In force. Fixed.

**Found** by a tester of the desk, with 61 more columns for 250,000 members: 7.7 GiB, and then "string or blob too big". With `sqlite3` left in a transaction, a command was silent for 303 s, and kept every clerk out meanwhile.

**Cause.** One value held a digest of every cell that a list had ever changed, and the import held every difference. SQLite's own waiting is silent, and a waiting writer keeps new readers out.

**Fix.** What the list had is in each record. An import keeps its records encoded, and lists at most 100,000 findings of a kind. That import now takes 445 MiB. A transaction takes its lock first, lets go each second, says that it waits, and gives up after a minute.

**Cost.** `--json` no longer lists every finding. A clerk's search fails after a minute if a huge import is still writing. [The figures](../a-sealed-store.md) are with the store's.

**Tests.** The two cases `bug_1328_*`, one of them timed.

**Left.** The wait is a fixed minute, whatever `--patience` says.
