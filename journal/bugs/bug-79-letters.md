# Bug 79: a letter loses its postcode, or gives a cutoff that has passed

2027-01-06. In force. Fixed.

**How it showed.** A printed letter dropped an address's sixth line, and one that was reissued in an extension gave the first cutoff. Reviewers of the clients and of
the plan found these.

**The cause.** The address's box had a fixed height and hid the rest. Letters took the cutoff from the manifest.

**The fix.** The box grows, and the commands name the rows whose address is too long for an envelope's window. Letters give the cutoff of the latest extension that
checks.

**Tests.** `a_long_address_is_printed_whole_and_named` and `a_letter_that_is_reissued_after_an_extension_gives_the_new_cutoff` failed before the fix. The script of
the postcode now passes.

**The cost.** A folder's own `letter.html` from before keeps the fixed height, and gets the warning.
