# Bug 33: a follower waited for ever

2027-01-06. In force. Fixed.

**How it showed.** After one poll in which few servers answered and one lied, `finish` and `verify --follow` waited for a blob that was lost, or for a record that did not exist. Found by a reviewer of the result.
The audit page did the same if a remix overtook it, which a reviewer of the known issues read from the code.

**Cause.** The library compared the nodes' news with the news before, and not with what the running download was after. The page asked for the record's height only once.

**Fix.** The library starts again whenever the news differs from what it is after. While no node gives some part, the page surveys the nodes every 10 s, and starts again if T + 1 servers have a later record.

**Test.** Two tests named `…cannot_leave_a_follower_waiting…` in `client/tests/liars/remixes.rs`, which are the cases that first showed it, and
"an audit that waits for a lost blob starts again once the servers have a later record" in `web/test/browser/audit.test.ts`. All fail without the fix.
The last feigns the remix between the page and real nodes: the page has not been run against a real one.

**Cost.** One more restart of a download in a round with a remix. The page begins again from the roll, and while it waits sends each node two small requests every 10 s.
