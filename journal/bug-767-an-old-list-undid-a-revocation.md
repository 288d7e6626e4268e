# Bug 767: mending one row added a list's revoked members again

2027-01-09. In force.

**Found** by a tester of the clients. After a reissue, mending a late member's row takes a new `--request`. Under that name each other row of the list was a new request too, so a revoked member was added, mailed a code, and voted.

**Cause.** `add` both adds and mends, and judged each row alone.

**Fix.** A list that names anybody who has a vote by another request is an old one, and brings no revoked member back. A list of only revoked members still adds them, and so does its repeat after a crash.
An option for undoing a revocation was considered. It would break the documented `add` of a member who was revoked by mistake.

**Test.** The case in `tests/known-issues/mended`.

**Cost.** One more look-up for each row of a list of additions.
