# Bug 155: a fast clock that was mended long before the cutoff still moved it

2027-01-06. In force. Fixed, with [the closing period](../closing-period.md). What is called open below was so then.

**The last part.** The closing period alone did not mend it. A clock that showed a time just past the cutoff for 2 s found no words, and consented. So a server now counts those 2 s from the cutoff by most nodes' clocks, if its own is ahead of theirs.
If all clocks are forged alike, none is ahead, and they consent as before. `clocks_that_were_fast_for_a_while_leave_no_consent` fails without that. The rest of this entry is about the drain.

**How it showed.** The checker of the promises put five servers' clocks a day ahead, one at a time and for 2.5 s each, over a minute before the cutoff. The cutoff moved by a minute. With four the seal was 5 s late.

**The cause.** The fast clock dated trouble after the cutoff, and took its jump for a stall in the last moments. The first tick after it was mended found cause in that, and neither the node nor its peers ever forgot the stall.

**The fix.** At each tick more than 5 s before the cutoff, a node dates its trouble no later than the present, and forgets all pulses and last trouble.

**The test.** `a_clock_that_was_a_day_fast_and_is_mended_before_the_last_minute_leaves_no_cause` fails when the fix is taken out, since a server consents.

**The cost.** None.

**What is open.** A clock that lands in the last minute, or within `auto_extend` after it, signs while it is wrong, and a consent cannot be taken back. It must sign then, in case all clocks were forged.
Five such servers move the cutoff, and no ballot is lost. To wait for the peers' clocks first was not tried. `known_issue_155_clocks_that_showed_the_last_minute_for_a_moment_leave_no_consent` is expected to fail.
