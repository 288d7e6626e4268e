# Bug 33: the audit page waited for ever after a remix

2027-01-06. In force. Fixed.

This is the page's half of the bug. It was read from the code, by the reviewer of the journal's own admissions: the page asked for the record's height once. If a remix then replaced
a track that had lost a blob, the page waited for that blob for ever, and said "This page keeps trying".

**Fix.** While no node gives some part, the page surveys the nodes every 10 s. If T + 1 servers have a later record, it starts again with that one. Liars alone cannot cause that.

**Test.** "an audit that waits for a lost blob starts again once the servers have a later record" in `web/test/browser/audit.test.ts`, which waited in vain before. It feigns the remix
between the page and real nodes. The page has not been run against a real one.

**Cost.** The audit begins again from the roll. A waiting page sends each node two small requests every 10 s.
