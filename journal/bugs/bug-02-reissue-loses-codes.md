# Bug 02: `reissue` voids codes before it has kept the new ones

2027-01-06. Replaced by [a desk with no memory](../a-desk-with-no-memory.md).

**How it showed.** One failed write left 100 of 150 members with no code: the second run had no reissues left. A template with a missing column voided a code and
printed only an error. A reviewer of the commands found it.

**The cause.** The new codes' salt was only in memory, and the letters were written after all changes.

**The fix.** The command takes the lock, writes every letter once with a useless code, notes each slot, version and salt, and only then sends. It writes and syncs
the letters, shows its lines, and last notes the codes as delivered. A second run asks for the receipt of an undelivered change and gives that code, saying so. It
never uses the salt of a delivered code again.

**Tests.** `a_reissue_whose_codes_were_not_delivered_gives_them_again_and_spends_no_more`, `a_reissue_that_could_not_write_its_letters_voids_no_code` and
`whichever_sync_fails_a_second_reissue_gives_a_code_and_spends_no_more` failed before the fix. Both scripts now pass.

**The cost.** With `--out` the letters are made twice. Each command syncs its notes up to five times. If a command dies after showing a code and before noting that,
the next `reissue` gives the same code, and says to reissue again if anyone may have seen it.
