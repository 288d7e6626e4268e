# Bug 1305: the countdown ran on past a chair's close

2027-01-10. In force. Fixed.

**Found** by a tester of the clients. On a device that was 9 s slow, the page said "Closing early 3 secs" after the cutoff, and the ballot was refused.

**Cause.** One server's answer confirmed a clock that was up to 10 s off, unless the known cutoff was under a minute away. A chair can bring that minute at any time.

**Fix.** Wherever a chair closes, the slack is always 1 s. If the `Date` of any of the T + 1 answers that named the round is further ahead, the page asks T + 1 for the time, so that one liar cannot bear out a slow device. A chair's closing period is now 15 s.

**Cost.** More devices ask T + 1 servers for the time in a meeting. **Test.** The case of this number.
