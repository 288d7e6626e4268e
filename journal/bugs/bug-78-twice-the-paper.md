# Bug 78: two issuers hand out twice `paper_ballots`

2027-01-06. In force. Fixed.

**How it showed.** With `paper_ballots = 2`, four papers were handed out. A reviewer of the clients found it.

**The cause.** The manifest's limit is for each issuer, and `propose` copied the total into it.

**The fix.** `propose` gives each issuer half, rounded down, and shows the share and the sum. The specification is unchanged.

**Tests.** `two_issuers_share_the_paper_ballots` failed before the fix. The script now passes.

**The cost.** One issuer can run out while the other has marks left. An odd total loses one, and a total of 1 is refused.
