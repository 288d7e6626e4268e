# Bug 1465: pages that are closed with their browser hold the seal

2027-01-10. In force. Open.

**Found** by a tester of the clients. Five uncast pages were open in a Firefox that was quit 4 s before the close, and the servers waited for them. No ballot is lost.

**Cause.** A page says `left` when it is hidden or left, and that request does not outlive the browser. To the servers, over three pages that end so at one moment are an outage.

**Not tried.** Saying it at `beforeunload` might be early enough. **Test.** The timed expected failure of this number.
