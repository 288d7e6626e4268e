# Bug 43: a page in a background tab tried one server a minute

2027-01-06. In force. Fixed.

A reviewer of the casting hid a waiting page during an outage in which requests hang. After some minutes it tried one server a minute, where the specification allows pauses of 16 s.

**Cause.** Each pause was set from within the last one's timer. In a hidden tab Chromium runs such a chain of timers once a minute.

**Fix.** A hidden page passes a message to itself after each pause, which ends the chain. A phone that freezes a tab runs nothing at all, so the guide says to keep the page in front.

**Test.** `web/test/unit/hidden.test.ts` counts the chain as Chromium does. The reviewer's case takes five minutes and a display. Run again, its longest gap was 13 s.

**Cost.** None.
