# Bug 110: two seconds with a wrong date cost a node its place in a coming round

2027-01-06. In force. Fixed.

A tester of the operator's tools started a node with its clock a month ahead. It removed the proposal that waited for its operator, and destroyed the secret.

**Cause.** The tidying destroyed by one reading of the node's own clock.

**Fix.** Each node's news now carry its time. No proposal and no one-time key is destroyed by the calendar until T+1 peers ([now servers, who sign it](bug-144-retired-by-a-jump.md)) are within an hour of the node's clock, or it has lacked that agreement for a day.
`approve` refuses a round that looks over, and does not remove it.

**Test.** `a_date_that_too_few_peers_share_destroys_no_secret`. Run again, the first case approves its round.

**Cost.** One more field in the news. A node without peers erases such keys a day late, and not at all if it restarts every day. A date that stays wrong for a day still destroys.
