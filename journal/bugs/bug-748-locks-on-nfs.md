# Bug 748: on NFS no request could be confirmed

2027-01-09. In force.

**How it showed.** A reader of the code suspected it. We had no NFS to run it on.

**Cause.** NFS gives an exclusive lock only on a file that is open for writing. The folder's own lock also took any error for success.

**Fix.** A request and the letters' lock are opened for writing, and a folder that cannot be locked is an error.

**Cost.** None.

**Tests.** `the_files_that_a_desk_locks_are_open_for_writing_as_nfs_demands` checks the condition, and not NFS itself.
