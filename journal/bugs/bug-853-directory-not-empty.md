# Bug 853: `retire --remove` failed with "Directory not empty"

2027-01-09. In force.

**How it showed.** A tester saw it once. It was not repeated with real processes, so the cause below is from reading, and from a unit test that gives the same error.

**Cause.** A node locks the folder of a live round only. While it completes or serves a finished one, it may write a blob or its verdict there for a quarter of a second after the removal. A write that fell into the deletion failed the command, after the secret was gone and before the approval's acts were taken back.

**Fix.** A folder that fills while it is deleted counts as in use, as a locked one does. The node's tidying deletes the rest within five seconds. A lock on finished rounds would have put off nearly every removal, and a round of 0.3.0 takes an exclusive one to load.

**Test.** `a_finished_round_is_removed_although_the_node_is_still_writing_to_its_folder`, which fails without the fix.
