# Bug 511: in a vote by post, a replaced code could not be sent

2027-01-08. In force. Fixed before any release.

**How it showed.** In a vote with no mail server, two people replaced a member's code, which voided their letter. Sending the new one failed with "there is no mail.toml; write one". The console had no other way to that code, so the member had no vote.

**Cause.** The desk's letters for the post were only a fallback inside a mailing, which began by connecting to the server and needed a column of mail addresses.

**Fix.** With no `mail.toml`, a code that is sent again goes straight into the day's letters, and the clerk is told so. A server that is set up and down still gives an error, since a silent change to the post could cost days.

**Test.** "with no mail server, a replaced code goes by post" downloads the letter's list and votes with its link.
