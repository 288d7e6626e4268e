# Bug 20: the public page overstated anonymity, and the CSV files and the audit left out aborted local questions

2027-01-06. In force. Fixed.

A reviewer of the answer found that the public page said "Even the least hidden voter is then in a crowd of about 360,000" while a local question hid its voters among 25.
`counts.csv`, `result --csv` and `/v1/result.csv` dropped an aborted local question without a word. The audit page said "The count is right", and showed the abort only
to a reader who picked that constituency: this was read from the code, and a test has now shown it.

**Cause.** The page's report was that of the common questions, and spoke of other tracks only below 20. The export and the verdict passed over any track without a tally.

**Fix.** The report opens with the least local crowd and its constituency, and says that the figures below are for the common questions alone. The verdict names the constituencies
whose local questions were aborted. The one function behind all three CSV files writes a line for each such question, with `(aborted: too few ballots)` and no count.

**Tests.** "the least crowd of any local question is told before that of the common ones" in `web/test/browser/public.test.ts`, with the reviewer's crowd of 25; the last test of
`constituencies.test.ts`, for the verdict and a node's CSV; and the meeting of the guides, for `finish`.

**Cost.** A program that reads the CSV must allow for an empty count.
