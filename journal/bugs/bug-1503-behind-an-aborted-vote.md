# Bug 1503: a vote that waited behind an aborted one closes hours late

2027-01-10. In force. Open.

**Found** by a tester of the fix of [bug 1453](bug-1453-hours-late-behind-a-chair.md). Release 0.6.0 has it too. A vote was extended by four hours and then aborted. The next opened 4 s late, and its close had moved by four hours.

**Cause.** Behind a round that no chair can close, servers take its cutoff for the time of the opening. An abort also ends a round sooner.

**Not tried.** Following the clock behind every round would mend it. Members of the waiting vote would then be told a close that keeps moving. **Test.** The expected failure of this number.
