# Bug 66: of two commands with one `--out`, the second destroys the first one's letters

2027-01-06. In force. Fixed.

**How it showed.** Both exited 0, and 100 of 200 members had a void code and no letter. A reviewer of the plan and the issuers' work found it.

**The cause.** The name was tested before the lock was taken, and writing letters replaced what the folder held.

**The fix.** The lock comes first. Letters are written to a draft folder, which gets its name only when whole, and never in place of another. `--out` refuses the
names that other commands use, and `forget` waits for the same lock.

**Tests.** `of_two_commands_with_one_folder_of_letters_the_second_changes_nothing` failed before the fix. The script now passes.

**The cost.** None that we saw.
