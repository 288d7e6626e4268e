# Bug 565: the projector kept an outcome that a later count had reversed

2027-01-08. In force.

## What happened

A motion is carried by 2 to 1. The chair then adds a vote from the room, which ties it, and the console verifies the vote again.
The chair's screen showed the tie. The projector could go on showing "Carried", under "Verified", until the next vote.

We found it while looking for a test that had failed once in CI, with no log. On a crowded machine, `web/test/console/meeting.test.ts`
failed at this line in 7 of its first 16 runs. It had passed in both full runs of CI before that. No release had the bug.

## The cause

Both screens ask the console twice a second. Each drew the vote again only when a summary of the answer changed, and for the count
that summary held only its state: running, done or failed. Whichever screen asks first starts the new count, and so sees it run.
A small count can end within half a second. The other screen then saw "done" and "done", and drew nothing.

## Wrong guesses

We first suspected the test: a click that lands while the page shifts, two processes that make one Python environment, a port that is taken twice.
None of these showed in the runs. The test was right, and the product was wrong. Running the suite in a loop found it in two minutes, and reading had not.

## The fix

Adding the count's start to the summary would have mended this case. But any summary that is kept by hand can leave out something that is drawn.
So the vote is now drawn from every answer, and `update` in `web/src/console/screen.ts` replaces only the parts that look different.
The approvals and the turnout use it too, so a button there keeps the keyboard's focus when a figure beside it changes.

The test now holds the projector's request back until the chair's screen has the new outcome, so it meets the bad order in every run.
