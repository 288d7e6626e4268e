# Bug 1728: a chair's vote that waited behind another was aborted unopened

2027-01-10. In force. Fixed.

**Found** by a tester of the fix of [bug 1503](bug-1503-behind-an-aborted-vote.md), which caused it. A vote of an hour, which its chair could close after two minutes, waited behind one of three hours. Its cutoff never moved, and it was sealed empty. No node had a fault.

**Cause.** Servers do not extend a round while its chair could still close it in time, since that would take the close from the chair. They judged that by the wait so far, which is rounded down by up to a tenth of the window. The step that would have changed the answer came after the cutoff. Behind a chair's vote that had been so before, unnoticed.

**Fix.** While the round is shut, that question goes by the clock. The time that servers sign still comes from the shared steps.

**Cost.** None. **Test.** The tester's case, in `tests/cases/closing`.
