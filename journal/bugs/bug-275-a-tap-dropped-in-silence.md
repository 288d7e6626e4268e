# Bug 275: a tap on Cast was dropped, and nothing said so

2027-01-08. In force. The fault below was mended, before any release. Fixed in part.

**How it showed.** In Chromium as a phone, against real nodes, in two ways.

- A member tapped Review 1.2 s before the close, and Cast 0.7 s later. The [guard against double taps](bug-193-a-second-tap-casts.md) dropped it. The only sign was a button that had been pale, under the finger.
  A member who then puts the phone away has not voted. One who keeps tapping where Review was restarts the guard for ever, and is not told why.
- A member had been on the review for most of a minute, and tapped Cast 1.1 s after the close, in the closing period. At 320 pixels in English, and at 360 in French, nothing happened. "Under a minute left by this device's clock"
  had become "Time is up…", the banner had lost a line, Cast had moved up, and the guard took that for a new screen. Four other pairs of width and language were not affected.

**The fix.** A dropped tap that was on a control now brings up a notice. It lies over the heading, so it moves nothing, and it asks the member to look, not to tap again: whoever tapped twice by accident sees it too.
The banner no longer shrinks while one screen is shown.

| not taken | why |
|---|---|
| Act on the dropped tap once the second is over | That is bug 193 again |
| Stop restarting the guard after some seconds | A run of taps would then cast unread. The notice tells the member how to end it |
| Let Cast move by one line with no guard | *Change my answers* is 10 pixels below it |

**What stays.** Review must be pressed a second before Cast. The banner can still grow, as it may when the last minute begins, and that holds taps for a second.

**Tests.** Two in `web/test/browser/taps.test.ts`.

**Still open on 2027-01-10.** A page that is closed or frozen before it confirms sends nothing more, and an iPhone gives no warning. No fix is possible. Expected to fail: `bug_275_*`.
