# Bug 884: a server that was once restored raises an alarm for each later meeting

2027-01-09. Replaced by [membership runs a board](../membership-runs-a-board.md), which mends the bug. What is called open below was so then.

**How it shows.** A tester of the operator's tools restored a server between votes. When the others later approved a new meeting first, it was unready, and said that it had taken no part since its restore. That ends once its operator approves or declines the meeting.

**Cause.** It is the cost of [bug 803](bug-803-ready-and-out-of-every-vote.md). The mark of a lost journal stays for the register's term.

**Why it is held back.** The cure is to leave out a series that was proposed after the loss. The mark holds no date, its file's time does not outlast a copy, and a proposal's date is the organiser's word. An error one way brings 803 back, where a meeting's votes never open. The node should instead note the board's height when it rejoins, which is a new file with an upgrade of its own.

**Test.** `bug_884_*`, which is expected to fail.
