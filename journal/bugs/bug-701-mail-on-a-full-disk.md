# Bug 701: on a full disk, each run of `mail` sent the same members their code again

2027-01-09. In force. Fixed in part.

**How it showed.** A tester of the clients ran `parmix mail` four times on a full disk. The first member got a mail each time.

**Cause.** A mail is noted in `mail.sent` only once the server has taken it, and only then did the run learn that there was no room.

**Fix.** Before each mail the outbox reserves room with `fallocate`, which leaves the file's length and format alone. Noting a mail first would lose it at a kill.

**What is left.** A file system that cannot reserve room behaves as before.

**Test.** The case `bug_701_*` in `tests/cases`.

**Still open on 2027-01-10.** On a full disk that cannot reserve room, each run of `parmix mail` sends some members their code again. **No test shows it.** None has been written yet.
