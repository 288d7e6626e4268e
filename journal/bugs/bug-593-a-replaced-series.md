# Bug 593: a replaced series stayed in force

2027-01-09. In force.

**How it showed.** A tester of a round's life replaced a series for a new chair, while its board still lacked a quorum. Both series were then approved, and the old chair opened a vote.

**Cause.** A board links a round to the one that it follows, and knows of no such link for a series. `propose` relied on a withdrawal that travels with the new proposal, which was made only for another register. `approve` passed over everything on the same register.

**Fix.** A proposal carries a withdrawal for whatever it does not follow. `approve` treats a series on the same register as it does a proposal on another: it must be dead first, and the node takes back its own approval of it. If the old series is in force, `approve` refuses, and names `end-series`.

**Test.** `a_series_is_approved_only_once_the_one_that_it_replaces_is_dead`.

**Cost.** Approving such a replacement needs the board's word, or M − T servers that have not started it.

**A second way in.** A tester of the fix had M − T servers approve the old series, on a board that lacked only a quorum. Another body was the first to approve the replacement. Its node started the board, and the old series came into force.
Posting the withdrawal would only race those approvals, and a new register would void any letters. So while the board does not list the old series, a body that never approved it may approve the replacement only if M − T servers say the same.
Otherwise `approve` names the bodies that must go first, and each of those takes its approval back. It also waits for a board that has lost its quorum, which may hold approvals that it has heard.

The price is an order among the approvals. A liar can hide its approval, and so put in force a series that M − T servers did approve. The replacement is then refused until the bodies end it. `tests/cases/meetings/bug_593_*` show both ways.
