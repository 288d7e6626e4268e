# Bug 96: a cache served a removed round's comments

2027-01-06. In force. Fixed.

**How it showed.** Behind `deploy/nginx.conf`, the blob with the comments was still handed out after `retire --remove`. A tester of the operator's tools found it.

**The cause.** Every blob was marked immutable.

**The fix.** A cache may keep an output for five seconds, as it may the result, and can then ask by its tag. The shipped file keeps outputs off nginx's disk altogether.

**Test.** `tests/cases/public-port/bug_96_a_removed_round_is_not_served_from_a_cache.py` failed before the fix. The tester's script passes.

**The cost.** Behind nginx, each auditor gets the outputs from the node.
