# Bug 97: a right record was called wrong on NTFS and other FUSE mounts

2027-01-06. In force. Fixed.

**How it showed.** `verify`, `report` and `finish` exited with 3, for a file called `.fuse_hidden…`. NFS should do the same, but was not tried. Found
by a tester of the clients.

**Cause.** Such a file system keeps a name for a file that is removed while it is open. The verifier had its scratch files in the record's folder, and
the writer held its mark open as a lock.

**Fix.** Scratch files go there only if the file system has truly nameless ones, and otherwise among the temporary files. The writer locks the folder.

**Test.** `tests/cases/records/bug_97_a_record_verifies_on_any_file_system.py`, on bindfs. It fails without the fix, and the case that first
showed the bug now passes.

**Cost.** On such a file system the inputs take room in `TMPDIR`.
