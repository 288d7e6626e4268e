# Bug 749: a node missed an approval on a file system with no times of change

2027-01-09. In force.

**How it showed.** A test of registers ran on such a file system, and an approved round did not start until a restart. The test was moved, and the fault stayed.

**Cause.** The node read its acts again only when their folder's time had changed.

**Fix.** It also compares the names in the folder.

**Test.** `a_new_act_is_noticed_in_a_folder_whose_time_stands_still`.

**Cost.** Two listings of a small folder a second.
