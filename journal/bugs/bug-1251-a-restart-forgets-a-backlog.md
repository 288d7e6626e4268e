# Bug 1251: a server that restarted forgot a sender's backlog

2027-01-10. In force. Fixed. It follows [bug 1120](bug-1120-a-senders-own-backlog.md).

**How it showed.** The independent check handed the library 120 ballots 3 s before the close, and froze it for 35 s. All nodes restarted meanwhile. They sealed 20 s after the cutoff, and 112 ballots were refused.

**Cause.** A server kept backlogs in memory. We had counted on the sender to tell it again each second, which a frozen one does not. Beside three liars, one restart is enough.

**Fix.** A server saves its table of senders in the round's journal: at once when a backlog begins or ends, and every 2 s while one is renewed. It holds hashes, and no address. A lost or damaged file is an empty table.

| option | why not |
|---|---|
| Assume a backlog after every start | Each restart would delay the seal by a twentieth of the allowance |
| Save before the answer | The sender does nothing with the answer, and bundles would wait for the disk |
| Put it in the note of when the server was last well | That is written only from the close on |

**Tests.** The case of this number, and `a_backlog_and_its_end_outlast_a_restart_and_a_damaged_file_stops_nothing`.

**A server that missed the start.** It knew nothing of a backlog that began while it was down, or whose file it had lost, and its word made the seal beside T liars'.

From the close on, servers now tell each other four times a second while they see a backlog, and one that hears so from T + 1 others waits too. Bug 1120 had rejected relaying, since a liar could invent a notice. It cannot invent T + 1. What a server has only heard, it does not pass on, and a claim counts only as it arrives. So the seal follows the end of a backlog as soon as before. With nine servers and three liars, two honest ones can miss the start.

**Cost.** A new message between nodes, which one of 0.6.0 logs as malformed. T liars and one honest server that has missed a backlog's end can now make all wait, for the twentieth that a dead sender costs anyway.

**Tests.** `bug_1251_servers_that_missed_a_backlog_make_no_seal`, and `a_server_that_has_not_seen_a_backlog_waits_while_four_others_do_and_not_for_three`.
