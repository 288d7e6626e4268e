# Bug 52: a round's secret outlives its time

2027-01-06. In force. Open.

**How it showed.** A killed `restore` leaves a copy that `retire` misses. A clock that was fast at the end puts off retiring by as much. Found by a
reviewer of the commands, and the checker of the promises.

**Cause.** Drafts are not destroyed with the secret, and `ended.json` keeps a time in the future.

**State.** Not attempted yet. Drafts should go with the secret, and that time be lowered to the present.

**Test.** `tests/known-issues/bug_52_a_secret_is_destroyed_a_week_after_the_end.py` is expected to fail.
