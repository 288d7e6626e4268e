# Bug 767: mending one row added a list's revoked members again

2027-01-09. In force.

**Found** by a tester of the clients. After a reissue, mending a late member's row takes a new `--request`. Under that name each other row of the list was a new request too, so a revoked member was added, mailed a code, and voted.

**Cause.** `add` both adds and mends, and judged each row alone.

**Fix.** A list that names anybody who has a vote by another request is an old one, and brings no revoked member back.
An option for undoing a revocation was considered. It would break the documented `add` of a member who was revoked by mistake.

**Test.** The case in `tests/cases`.

**Cost.** One more look-up for each row of a list of additions.

**A list whose members were all revoked** still brought them back, and so did one with a newcomer's row added. Nothing tells that from undoing a mistake, so the desk no longer guesses: a list of several rows that are all late members' undoes no revocation.
Members of the first roll are never mended by a list, so one that names any of them is meant. So are ids on the command line, and a single row.
The test is `tests/cases/help-desk/bug_767_an_old_list_…`. A script that undoes several late members' revocations with their rows is now refused, and must name their ids.
