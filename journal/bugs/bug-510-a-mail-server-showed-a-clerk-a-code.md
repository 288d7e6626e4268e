# Bug 510: a mail server's refusal showed a clerk a member's code

2027-01-08. In force. Fixed before any release.

**How it showed.** A test server answered a resent mail with "554 Blocked:" and the mail's link, as a filter for spam may, and hung up. The console's answer to the clerk held that link, with which anybody can vote.

**Cause.** The help desk knew that a server may quote the link, and hid the words of one kind of failure: a mail that is put off. After a hang-up the same words travel in another kind.

**Fix.** A clerk gets a fixed sentence for every error of the mail library. An officer, who may see codes, learns the cause by sending a test.

**Test.** "a clerk sees no code that a mail server quotes as it hangs up", in `web/test/console/slips.test.ts`.
