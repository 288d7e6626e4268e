# Bug 112: `forget` leaves working codes behind

2027-01-06. In force. Fixed.

**How it showed.** `issuer add --out` was killed while it wrote its codes. Its draft survived `forget`, and a link from it was counted. A tester of the operators'
tools found it.

**The cause.** `forget` skipped a folder that held only unfinished files.

**The fix.** All such letters are now written in one draft folder ([bug 66](bug-66-two-commands-one-folder.md)). The next command destroys it, and so does `forget`,
with any other unfinished file in the round's folder.

**Tests.** `forget_destroys_the_drafts_that_a_killed_command_left` failed before the fix. The script stops in its set-up, since the folder that it expects after the
kill is no longer made.

**The cost.** None that we saw.
