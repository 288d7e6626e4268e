# Bug 710: a call took the prekeys that restored servers had lost

2027-01-09. In force.

**How it showed.** A tester of the operator's tools restored four servers of nine while the chair's call waited. The vote never opened.

**Cause.** A call takes each server's oldest listed prekey. A restored server's first vote made the call final, before its new list was on the board.

**Fix.** The register's core knows which prekeys its server holds. It neither proposes nor votes for a call that would take another, and leaders put new lists first. A quorum leaves out too few servers to stop the key.
The rule is the voter's, so stored boards replay as they did. A server that cannot replace its list, for a full disk or the board's limit on lists, votes as before: otherwise it would block every call.

**Tests.** `a_call_waits_for_the_new_prekeys_of_a_restored_server`, and `tests/cases/restores/bug_710_…`.

**Cost.** A call that needs a restored server's vote may lose a view.
