# Bug 1303: Back gave the next user a pasted code

2027-01-10. In force. Fixed.

**Found** by a tester of the page. On a shared computer, the next user pressed Back, and cast the last member's ballot in a rerun.

**Cause.** The tab kept every code for a reload, and a page cannot tell a reload or Back from the next user. The guide had called typing the safe way.

**Fix.** A code that was typed or pasted lives in memory only. With two issuers, a typed half used to wait in the browser's storage for the other tab. The open tab now hands it over by a `BroadcastChannel`. A page that the browser keeps for Back is blanked as it is left.

**Cost.** After a reload the member enters the code again. Their answers are still there for that code. A first tab that a phone has frozen cannot hand its half over, so that is typed again.

**Tests.** `sharing.test.ts` and `credentials.test.ts`, and the mutation `page-keeps-a-typed-code`. **Left.** A link that was opened is in the history (58).
