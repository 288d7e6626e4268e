# Bug 178: `look-up --list` locked the help desk out

2027-01-07. Replaced by [a desk with no memory](../a-desk-with-no-memory.md).

**How it showed.** The guide has the organiser look up the whole list when the turnout may fall short, which is near the cutoff. Meanwhile every `reissue`, `add`,
`paper` and `revoke` in that folder waited in silence. With 100,000 members, a reissue begun 22 s before the cutoff failed after 221 s, since the round had closed.
A tester of the operator's tools found it.

**The cause.** `look-up` held the lock on `issuer.secret` to its end, though it writes nothing once the desk is open.

**The fix.** It closes the file then, after which the map refuses to save. A command that finds the file locked says that it waits.
`invite`, and `forget` while it waits for a yes, still hold the lock, since they write or destroy what the others use.

**Tests.** `a_long_look_up_keeps_no_change_waiting` failed before the fix. `a_command_that_waits_for_another_says_so` is for the message.

**The cost.** None. A long look-up may show a member as they were before or after a change that is made meanwhile.
