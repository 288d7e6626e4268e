# Checking the members' pages and `parmix submit`

2027-01-08. In force.

A check of [what a page knows](what-a-page-knows.md) and [the one policy](one-client-policy.md), by a reader who wrote neither. All ran against real nodes, in Chromium as a phone and some in Firefox, on a crowded host.

| tried | result |
|---|---|
| Eleven nodes paused from 6 s before the close until 18 s after the cutoff. Devices right, 3 hours slow and 400 days fast; a reload; hidden tabs; `parmix submit` | The vote was extended by 40 s. All 8 clients that kept running were counted. A ninth dropped its storage, and was told that it had not cast |
| Hidden tabs in that blackout, with timers throttled | No server went unasked for over 4.3 s in Chromium, or 4.2 s in Firefox. Half the period is 5 s |
| 29 double and triple taps, 30 to 850 ms apart, at three places; again with the CPU slowed six times | None cast |
| A tap on Cast 0.7 s after Review; one just after the close, at six pairs of width and language | [Bug 275](bugs/bug-275-a-tap-dropped-in-silence.md) |
| The first T servers dead, silent, slow, or with one of four lies; reloads on the form, the review and the receipt; a second device | Right each time. A liar's "no ballot" is told as one server's word, and the second ballot is refused |
| Cast before the opening, with the clock right and an hour off either way | No ballot was sent. The screen then [failed to notice the opening](bugs/bug-276-an-old-answer-outlives-the-vote.md) |
| A round removed with `retire --remove` from every node | A fresh page was right. [One that was left open was not](bugs/bug-276-an-old-answer-outlives-the-vote.md) |
| An extension by hand; `parmix submit` early, 0.3 s before the close, after it, and for a member who had voted | Right |
| The audit page on records of this version and of 0.3.0: served, as a tar file, as a folder, with `.DS_Store`, from a parent folder, with a stray file, altered; a seat won by lot | Right, but for a tar file of a parent folder, where it told the reader to move the record's own files out. It now says that this is no record |

Not tried: Safari, a real phone, a screen reader, and `parmix submit` with a wrong clock or lying servers, which only the library's tests cover.

## A slow device that only a liar has answered

It does not know that the close has come, so it asks T + 1 servers in a period and not all in each half. With only T faulty servers and no outage that is enough, since an honest one has the ballot within a second.
But the promise also covers outages. If the one honest server of those is down, the ballot may miss another that is well, and whose word, with the liars', lets the board seal. We reasoned this, and did not play it.

| way to close it | why not |
|---|---|
| Get the time from T + 1 servers on every visit | At least T more handshakes for each member, where there are two in all. Handshakes are what limits a server |
| Hurry whenever T + 1 have not told the time | That is nearly every page. In an overload each would make 2.25 requests a second, where it makes about 0.5 |
| Ask for the time once a ballot has waited | A server that can answer that could have taken the ballot |
| Hurry 10 s early | A liar can bear out any error that it can guess, such as an hour |

That is now mended as [bug 814](bugs/bug-814-a-slow-device-and-a-liar.md). A hidden tab's timers are up to 1 s late, which used up all the slack of a 10 s period: [bug 815](bugs/bug-815-a-hidden-tab.md).

## What stays

After a removal, `parmix submit` says only "No answer yet", and tries until a minute after the latest possible cutoff. An idle page can miss a short automatic extension. It then says that the closing time has passed, and that the member can try.
