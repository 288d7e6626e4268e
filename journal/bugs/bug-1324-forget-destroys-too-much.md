# Bug 1324: `forget` destroyed a desk that was still needed, and left rows after a crash

2027-01-10. In force. Fixed.

**Found** by three testers. In a copy made with `cp -al` it overwrote the files of the desk in charge. Its first run after a vote destroyed the desk, though the guide says that only the second does. After a crash, SQLite deleted its journal without overwriting it.

**Cause.** `destroy` overwrote whatever a name led to. `forget` went only by whether the vote was over. SQLite plays a journal back before it takes `journal_mode = PERSIST`.

**Fix.** A file with other links, or a symbolic link, is only unlinked, and `forget` names each before it asks. While the codes' term lasts, a run that finds the letters' secret destroys only the letters, unless it has `--everything`. The store is opened with exclusive locking for that one setting.

**Cost.** Whoever ran `forget` only once must run it twice. The target of a symbolic link is no longer overwritten.

**Tests.** Three cases `bug_1324_*`.

**Left.** The last line still says "Overwrote and removed" of linked files, after the warning that they are only removed.
