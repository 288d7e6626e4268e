# Bug 1251: a server that restarted forgot a sender's backlog

2027-01-10. In force. Fixed in part. It follows [bug 1120](bug-1120-a-senders-own-backlog.md).

**How it showed.** The independent check handed the library 120 ballots 3 s before the close, and froze it for 35 s. All nodes restarted meanwhile. They sealed 20 s after the cutoff, and 112 ballots were refused.

**Cause.** A server kept backlogs in memory. We had counted on the sender to tell it again each second, which a frozen one does not. Beside three liars, one restart is enough.

**Fix.** A server saves its table of senders in the round's journal: at once when a backlog begins or ends, and every 2 s while one is renewed. It holds hashes, and no address. A lost or damaged file is an empty table.

| option | why not |
|---|---|
| Assume a backlog after every start | Each restart would delay the seal by a twentieth of the allowance |
| Save before the answer | The sender does nothing with the answer, and bundles would wait for the disk |
| Put it in the note of when the server was last well | That is written only from the close on |

**Tests.** The case of this number, and `a_backlog_and_its_end_outlast_a_restart_and_a_damaged_file_stops_nothing`.

**Left.** A server knows nothing of a backlog that began while it was down, or in the moment before, or whose file it has lost, until the sender runs again. One that dies just after the end was told waits for the rest of the twentieth.

**Still open on 2027-01-10.** A sender that is frozen for over half the closing period can lose its queue if a server missed the start of its backlog. **No test shows it.** None has been written yet.
