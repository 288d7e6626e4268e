# Bug 858: no test took eleven restored nodes to a result

2027-01-09. In force.

A reader of the tests listed it as T14. The rehearsal was deleted because the lab's rounds are past `approve_by` when they start, and what remained had five nodes.

`tests/cases/restores/bug_858_*` restores nine servers and two witnesses before their board has run, casts ten ballots, and has `verify --follow` find six for and four against. It passed at once, so the product needed no change. The window after `approve_by` is [bug 848](bug-848-all-restored-after-approve-by.md).
