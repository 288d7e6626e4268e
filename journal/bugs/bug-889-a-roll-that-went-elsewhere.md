# Bug 889: a restored node waited for a roll that had gone to another register

2027-01-09. In force.

**How it showed.** A tester of the fixes restored a node that had approved a successor. That vote never started, a desk changed the roll, and the next vote's successor got it. The node ran that one, but `/readyz` failed for good and named no way out.

**Cause.** The fix of [bug 867](bug-867-restores-while-a-successor-waits.md) let a successor go only if its own vote had moved to another register.

**Fix.** A roll passes once. So a successor no longer counts when the node holds the succession of another register with the same predecessor. The message also says how to drop a vote that is called off, which is the way out if the bodies go on with new letters.

**Test.** `tests/cases/change-of-bodies/bug_889_*`, which failed before.

**Not chosen.** Letting a successor go once its votes' times are over. While the roll is unchanged, a later vote uses the same successor, so that would bring back bug 867.
