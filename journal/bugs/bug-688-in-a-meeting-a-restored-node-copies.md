# Bug 688: a restored node was ready before it had its records

2027-01-10. In force. Fixed.

**How it showed.** A tester of the core restored each node of a meeting in turn, each once all passed `/readyz`. Servers were ready while they lacked up to all 36 blobs, and in one run no node had vote 5 in the end.

**Cause.** `/readyz` looked only at live rounds. Finished ones are completed in the background, and nothing said which still waited.

**Fix.** The register's state says which records a node keeps: every retired or aborted round that its operator has not removed. Rounds of version 3 come from the folder. A server is unready until each of those is listed, and known to hold what it signed for.
A server whose `Archived` is on the board has signed for the whole record, unless it has no room or its mirror is now off. `verdict.json` is written only once nothing is owed, so that a plain restart is ready at once.
That file counted blobs, and a stray file could stand in for a lost one. It now names each with its length. One of 0.4.0 still counts, unless it is of a partial copy.

**Not done.** Waiting for the whole mirror on every node would make healthy nodes unready after each vote, since the key is retired once six have it. So a node that has never lost its disk is ready while it still copies.

**Restored witnesses.** A tester of suspected losses found one ready while it lacked 35 of 36 blobs. Any node that has lost its journal on a register now owes the whole of each record there, whatever it has signed for.

**Tests.** `tests/cases/restores/bug_688_…`, and `no_other_file_stands_in_for_a_blob_that_is_lost_or_cut_short`.

**Cost.** A restored server is unready for as long as the copy takes, and no copy runs while a vote is closing or mixing. After an upgrade from 0.3.0 it is unready until it has read each old round. If no node has a record any more, its operator must remove the round.
