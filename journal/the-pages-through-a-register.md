# Testing the pages through a register's life

2027-01-09. In force.

**One journey.** `journey.test.ts` takes the ballot page, the checker, the public page and the projector through a meeting's abort and second call, a silent outage, a later vote, its correction, and its abort and rerun. It reads only what a phone shows without scrolling, in an open tab and in a fresh one.
The projector knows only meetings, so the meeting comes first. A paused node serves no fresh public page.
It found one fault: in an outage, a meeting's fresh checker said only that no vote was shown as opened. It now adds that too few servers answered.

**T10.** `absence.test.ts` again lets a page come back before the next vote has opened, as it first did. It passes since [bug 742](bugs/bug-742-a-note-dropped-between-two-votes.md).

**T18.** The old assertion, that a server stands in for one that was dead from the start, held only by chance: a server that states no speed gets no turns. `takeover.test.ts` kills an honest server once its speed is on the board, and requires its name.

**T45.** Nobody wrote down which seven tests failed in Firefox 140 and Chromium 150, and we did not have those versions. All pass in Firefox 153 and Chromium 156.
Five fail on a host with only loopback, where the page rightly says "offline" in place of "cannot open a connection". That may be most of the seven. Overriding the browser's state did not outlast a navigation, so `web/README.md` states the need.
