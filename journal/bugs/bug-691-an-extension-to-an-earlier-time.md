# Bug 691: an extension to an earlier time was told as the cutoff

2027-01-09. In force.

A tester of the core had a majority extend a meeting's vote to a time before its cutoff. `extend` called that time certain. When the chair then closed, the command announced a close that the extension overruled.

**The cause.** Nodes must take such an extension, since a chair's close may be on its way. But their status showed it as the one in force, and the client took its time for the cutoff.

**The fix.** A status shows an extension only once it sets the cutoff, and the client takes the later of the two times. `extend` says that the vote has a later cutoff, and what the consent still does.
`chair close` [reads the close in force](bug-634-closed-of-an-open-vote.md).

We did not make `extend` refuse to sign. In an outage, liars and one server that is behind could then keep the bodies from extending.

**The tests.** `tests/cases/closing/bug_691_*`. The fix costs nothing.
