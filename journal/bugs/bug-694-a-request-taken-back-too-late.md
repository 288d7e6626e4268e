# Bug 694: a removal that was taken back in the console still took the vote

2027-01-09. In force.

**How it showed.** A tester of the clients confirmed a removal while two nodes of five were paused. The clerk's card still said that it waited for a second person, and *Take it back* worked.
The nodes came back, the change landed, and the member was refused. The log's last word was "Declined".

**Cause.** A request kept no state, and a signed change cannot be called back from a server that holds it.

**Fix.** Just before a change leaves, the desk makes the empty file `requests/TICKET.sent`. Such a request cannot be declined, and its card says why. It stays until a confirmation gets a certain answer.

The file is made at the sending and not at the confirmation. Otherwise a request that met only silent servers, and so was never signed, could be got rid of only by carrying it out.
A tester of the fix found that very fault in a change of address, whose sign now waits until the list has been read.
It is a file of its own because the request's file is its lock, and must not be replaced. The log was no choice: nothing is ever decided from it.

**Cost.** A wrong request that was sent must be finished and then undone, which for a removal spends a revocation and a late slot. One that 0.4.0 had sent bears no sign.

**Test.** The cases `bug_694_*` in `tests/cases`.
