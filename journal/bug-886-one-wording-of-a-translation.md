# Bug 886: an organiser's translation has one wording for votes and for messages

2027-01-09. In force. The bug is open.

**Found** by a tester of the clients. The pages had the organiser's German words for a vote. A later round on the same letters carried only messages, and in German the page still spoke of a ballot, answers and an optional comment. 0.4.0 does the same. No ballot is lost.

**Cause.** `parmix pages --show-words` prints the wording for the round at hand, and the page uses that translation in every round of the register. By reading, a vote after a round of messages is worded as a message.

**We built no fix.** It was found minutes before the release. A fix gives the file of words a second wording, which translators must supply. Falling back on English or French would give true words that the member may be unable to read.

**Test.** `bug_886_…` is expected to fail.
