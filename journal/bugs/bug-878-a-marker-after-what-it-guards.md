# Bug 878: `forget` could still destroy the codes before any letter was made

2027-01-09. In force.

A tester of the repairs ran `invite` on a disk with 5 to 21 inodes left. With exactly ten it failed between two writes, and `forget` then destroyed the letters' secret.

**The cause.** Our fix of [849](bug-849-forget-after-a-failed-invite.md) wrote its marker after the note that it guards.

**The fix.** One function writes both, the marker first. It costs nothing.

**The test** is `the_letters_secret_outlasts_an_invite_that_could_not_note_its_beginning`, which fails without the fix.
