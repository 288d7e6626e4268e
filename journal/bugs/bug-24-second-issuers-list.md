# Bug 24: the second issuer never reads its own list

2027-01-06. In force. Fixed.

**How it showed.** With `members = 15` in the first issuer's `round.toml`, the second was told that both lists held the same 15. Its own had 10. A reviewer of the
commands found it.

**The cause.** The second issuer took the name of its list from a file that the first wrote.

**The fix.** The second always reads `members.csv`, and is shown the ballot page's address.

**Tests.** `the_second_issuer_reads_its_own_list_whatever_the_first_names` failed before the fix. The script now passes. The browser tests' second issuer had no
list, and now has one.

**The cost.** A second issuer needs a `members.csv` even if the members are only counted.
