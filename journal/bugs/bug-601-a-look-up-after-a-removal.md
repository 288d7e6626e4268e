# Bug 601: the desk could look nobody up once the last round was removed

2027-01-09. In force.

A tester of the operator's tools removed a retired round, as the guide allows. Until the next vote opened, every look-up was UNCERTAIN, and said to run it again.

**The cause.** A look-up means the vote that opened last, and took that round's absence for an outage.

**The fix.** If the board says that the round is over, and so many servers lack it that T + 1 cannot answer, the desk says that it was removed. It then answers from the roll alone, and says nothing of who voted.
It does not go on to the coming vote, where "has not voted" would be true of everybody and would mislead.

**The test.** `tests/cases/help-desk/bug_601_the_desk_looks_members_up_after_the_first_round_is_removed.py`.

**The cost.** One more request to each server, when the round is over.
