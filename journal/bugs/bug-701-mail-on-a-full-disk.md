# Bug 701: on a full disk, each run of `mail` sent the same members their code again

2027-01-09. In force. Fixed.

**How it showed.** A tester of the clients ran `parmix mail` four times on a full disk. The first member got a mail each time.

**Cause.** A mail is noted in `mail.sent` only once the server has taken it, and only then did the run learn that there was no room.

**Fix.** Before each mail the outbox reserves room with `fallocate`, which leaves the file's length and format alone. Noting a mail first would lose it at a kill.

**Where no room can be reserved** (2027-01-10), as on older NFS, a run first writes and syncs a temporary file of that size beside the record. So a run on a full disk sends nothing. We did not probe before every mail, which would double the syncs.

**What is left.** If such a disk fills during a run, one mail on each connection goes twice, as after a crash.

**Tests.** Two cases `bug_701_*` in `tests/cases`. The second has the kernel refuse `fallocate`. It first passed without the fix, and the older one could no longer fail either: a write to the store stopped each run before any mail. Both now let the desk make that write first.
