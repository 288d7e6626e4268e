# Bug 820: `reissue --out` refused the repeat that it had advised

2027-01-09. In force.

A tester of the clients left room on the disk for one letter, and not for the folder of those that wait for the post. The command said to run it again, and then refused, since its folder existed. A void code stayed among the letters for the post.

**The cause.** The step that cannot be repeated came before one that can fail.

**The fix.** The folder of `--out` is written last. The command keeps the letters' lock throughout. Letting go of it between the steps was simpler, but a second command that waited with the same name would then have voided a code and had nowhere to write.

**The test.** `tests/cases/help-desk/bug_820_a_reissue_can_be_repeated_after_a_full_disk.py`.
