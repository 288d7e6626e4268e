# Bug 877: the upgrade put up pages on which nobody could vote

2027-01-09. In force.

A tester of the operator's tools changed the bodies under 0.4.0, upgraded, and ran `parmix invite` in the folder with the codes, as the changelog seemed to say. It told them to serve pages that knew only the old nodes. While a vote was open, a member then read that voting had closed.

**The cause.** `invite` went by its folder's own register. That is the third fault in one step of the upgrade, after 823 and [871](bug-871-pages-after-the-first-vote.md). Each time we had tried the step on one history only.

**The fix.** If the folder with the roll knows of a later register, `invite` writes nothing, and says where to make the pages. It goes by that note and not by the old board, which may be gone. A vote that the board shows as still to come or open is exempt, since its roll cannot have passed. The changelog names the folder.

**The cost.** The old folder also refuses while a change of bodies is only proposed. No vote can be open then.

**The test** is `tests/cases/change-of-bodies/bug_877_*`, which fails without the fix.
