# Bug 696: the first of two codes was stored again after the member had removed it

2027-01-09. In force.

## How it showed

With two issuers, a tester of the clients typed the code from the post, opened the mailed link in a new tab, cast, and pressed "Remove my link and receipt from this browser".
In the next vote the mailed link alone, which is in the browser's history, cast that member's ballot.

## The cause

The first tab stores its code for the tab that gets the other, and did so each time the member left it. It never learnt that the pair had been made, so closing it stored the code again, for good.
"Not you? Start afresh" reloads the page, which counts as leaving too.

## The fix

A tab offers its code once. When another tab takes it, the first starts afresh, since left open it would hold the code for the next user. Starting afresh also erases an offered code.

Our first fix only listened for the other tab. A tester of the fix left the page in the first tab, and came back with Back after the ballot was cast: the code was still there. The tab now notes its offer, and looks at each load whether that was taken.
That note was lost at first, since a window's name takes no change as the page is left. A second tester then found the same in a reloaded tab, which did not listen until its reader had confirmed their number.

## The test

"a first code is stored no longer once another tab has taken it…", in `credentials.test.ts`. Playwright keeps every tab in front, so the test sends the first `blur` itself. That is why no earlier test met the bug.

## The cost

A few hundred bytes of the ballot page.
