# Bug 1536: an address that came by one import and left by the next gave a second vote

2027-01-10. In force. Fixed.

**Found** by a second tester of the desk's new rules. A late list had a member under a fresh id, as the first of two imports had her. Both codes voted. 0.6.0 had refused that row.

**Cause.** We deleted the former values, and thought that the frozen row was enough for the search for second votes.

**Fix.** A record keeps each row that an import replaces, but for the frozen one. Only that search reads them.

**Cost.** From the second import on, each changed record grows by a row. Neither the store's size nor an import's memory was measured with that.

**Tests.** The case `bug_1536_*`.
