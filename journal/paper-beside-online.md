# Paper beside online

2027-01-05. In force.

**The problem.** Some members will not vote online, and others vote in the room. The only tool was revoking, which takes both issuers and takes the member out of the electorate, so it
would have lowered every quorum.

**A mark is a third kind of change.** Either issuer's is enough, since a member stands at one desk. It races with the member's ballot as any change does, and the board's order decides.
`parmix issuer paper` says HAND OUT only once it has the mark's receipt. A marked slot takes no further change, also not from the other issuer: a new code would be a second vote, and a second mark a second paper.
If the command is run again, it says that the member is marked already, and does not say HAND OUT. We first left out a nonce, since the secret's file is locked while a command runs.
But liars can show a marked member as unmarked, so [each mark's signature now has a fresh one](review-of-constituencies.md).

**The marks have a limit,** `issuing.paper`, which is 0 unless the organiser sets it. We had not planned one. But with two issuers, neither could shut out more members than its
`reissues`, and an unlimited mark would have let either void every code in every round, and then claim that many paper ballots. For the same reason a late slot can be marked only once both have added it.

**Totals counted by hand are not in the record.** Putting them on the board, signed by an issuer, would make them look proved, and the round has ended before the meeting votes. They are a
file that `parmix result` and `parmix report` take, with a table for each question, since a show of hands has another turnout for each motion. Options are named by title, as a paper may list them in another order. The commands refuse:

- more paper ballots than marks, among those entitled to that question;
- more votes in the meeting than members who voted neither online nor on paper;
- counts that no pile of ballots could give, and any for a question that was aborted.

A ranked count of the sum uses the lot of the online count. The lot is a hash of the first preferences, so whoever wrote the totals could otherwise have tried them until it fell right.

**Until the totals are added,** every outcome of a round with marks is shown with a warning that the paper is missing. A node cannot know of votes in a meeting, so the pages say only that any such are not counted there.
