# Bug 660: a slip in a draft stopped the desk, and an open question hung it

2027-01-09. In force.

**How it showed.** A tester of the console saved a misspelt setting during a vote, and left the question about destroying unanswered.

**Cause.** The desk reads `round.toml`, and the console checked only that it was TOML. `forget` held the letters' lock while it asked.

**Fix.** With a desk, the console refuses settings that do not parse, or that change how the list is read. A second copy of the settings for the desk would have ignored the edits that the guides ask for, such as `email_column`.
Whether a letter is for a meeting now goes by what was proposed, and not by the draft's `[series]`.
`forget` takes the lock again only to destroy. If letters were written meanwhile it destroys nothing, since the yes was not about those.

**Cost.** A slip that is made with a shell still stops the desk, with its line number.

**Tests.** The cases `bug_660_*`.
