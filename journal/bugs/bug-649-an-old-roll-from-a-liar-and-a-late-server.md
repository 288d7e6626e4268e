# Bug 649: one liar and one late server made mail use an old roll

2027-01-09. In force.

**How it showed.** A tester of the mail cut one server of four off, and had another repeat its old list of changes. `parmix mail` invited a revoked member, and sent another a void code.

**Cause.** The client took the first T + 1 lists that were alike. That shows that a list once held, and not that it is the latest. A look-up already asked for M − T.

**Fix.** `client/src/changes.rs` takes the longest list that T + 1 answers begin with, once M − T servers have each given an answer that is no longer.
A desk calls a change made only when M − T servers show it, and with M > 3T any two such sets share an honest server.

The plain mend, M − T lists that are alike, may never come while a desk revokes a long list: each server answers at another moment. So each server's first answer sets the bound, and its latest vouches.

**Cost.** Mail, `look-up --list` and the turnout by constituency need six servers of nine, where four did. `invite` warns with fewer, as it did with none.

**Tests.** Three unit tests in that file, and the case `bug_649_*` in `tests/cases`.
