# Bug 166: a list of reissues that was finished apart stayed unfinished

2027-01-06. In force. Fixed.

**How it showed.** A tester of the tools suspected it. A list failed for some members, and the issuer reissued only those, as the command suggests. A later run of the whole list, meant to void every code, exited with 0 and left the others' working.

**Cause.** Only a run of the very same list could note it as finished.

**Fix.** A list also counts as finished once each member for whom it failed has been given a reissue since.

**Test.** `a_list_whose_failures_were_reissued_apart_is_finished` fails without the fix.

**Cost.** None. While a member of the list has voted or cannot be found, it stays unfinished, and each run says whose code it has kept and exits with 3.
