# Bug 201: a member who had voted was shown "Not cast yet" and a blank ballot

2027-01-08. In force. Fixed.

**How it showed.** With servers 0 to 2 dead, voter 54 had voted and voter 9 had a newer code. Both got a blank ballot under "Not cast yet". One member in nine asks two of those servers first.

**The cause.** To spare overloaded servers, a look-up stopped after two failures, though three servers may fail. And the banner had no words for "unknown".

**The fix.** A look-up follows the ballot's schedule, which asks T + 1 servers within a second and never gives up. Until one answers, the page [says that it does not know](../what-a-page-knows.md).

**Tests.** `web/test/browser/knowledge.test.ts` has both voters, with those servers dead, and a page that learns of a ballot after it has shown the form. "a look-up goes past any number of failed servers" is in `timing.test.ts`.
