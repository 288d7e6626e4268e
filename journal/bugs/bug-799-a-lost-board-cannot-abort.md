# Bug 799: a round whose board is lost cannot be aborted

2027-01-09. In force. Open.

The letters now [serve a new register](../changing-bodies-in-the-office.md). The rest is a limit. It is what [bug 48](bug-48-a-round-that-cannot-end.md) left: after five lost journals of eleven, ballots with receipts get neither a result nor an abort.

The five that have forgotten and three liars are a quorum. They may have given receipts, sealed, mixed and published, while the three honest nodes that remember were cut off. That record verifies, and someone may hold it. To every honest node this looks just like a board that stopped in intake. We looked at three cures, and built none:

| cure | why not |
|---|---|
| Let the six go on, or the five vote again | It forks that board. Receipts are dropped, and two tallies that differ by a ballot give it away. |
| Take a majority's signatures, off the board, for an abort | The round could have both a verified result and an abort, and its rerun a second result. |
| Hand the roll on without the board | The hidden blocks may hold a revocation, which would be undone. Version 5 does this all the same, since the issuers now vouch for the list. |

So no ending that is final can be safe. What is true can be said, and is: `give-up` tells every page and command in public that no result is to be expected, and a result overrides it.

**Still open on 2027-01-10.** Five of eleven disks lost at once stop a vote for good, with neither a result nor an abort. No fix is possible. Expected to fail: `bug_799_*`.
