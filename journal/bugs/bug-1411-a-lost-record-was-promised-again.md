# Bug 1411: `fetch` promised a remix that could never come

2027-01-10. In force. Fixed in part.

**Found** by the outside check of 0.6.0, and shown by a tester of suspected losses. With every copy of a blob lost after the key's retirement, `fetch` said that the servers would mix again.

**Cause.** It said so for any missing blob.

**Fix.** If T + 1 servers say that the key is retired, it says that the record is lost unless somebody has a copy. So do `parmix status` and a server's own status.

**Cost.** None.

**Test.** `tests/cases/records/bug_1411_*`.

**What is left.** The public page has no words of its own for it.
