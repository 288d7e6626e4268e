# Bug 96: a cache serves a removed round's comments

2027-01-06. In force. Open.

**How it showed.** Behind `deploy/nginx.conf`, the blob with the comments is still handed out after `retire --remove`. Found by a tester of the
operator's tools.

**Cause.** Every blob is marked immutable.

**State.** Not attempted yet. Outputs that hold comments should have a short life in caches.

**Test.** `tests/known-issues/bug_96_a_removed_round_is_not_served_from_a_cache.py` is expected to fail.
