# Bug 193: a second tap on Review cast the ballot unread

2027-01-08. In force. Fixed. The fix bred [bug 275](bug-275-a-tap-dropped-in-silence.md).

**How it showed.** On a phone, with one question and the button low on the screen, Cast appeared where Review had been. A second tap 450 ms after the first cast the ballot, three times in three.

**The cause.** Buttons ignored a click whose count was 2. That is the browser's idea of a double click, and a slower tap counts as 1. Options and forms had no guard at all.

**The fix.** Every screen of the members' pages comes from one function, so the rule is there. A new screen takes no tap or click for 1 s, and its buttons are pale meanwhile. A press within 48 pixels of the one that left the last screen
starts the second again, so a run of impatient taps never gets through. A press that began in that time stays void if it ends later. Words that change in place, and so move the main button, count as a new screen. Keys need nothing, since the focus moves to the heading.

| not taken | why |
|---|---|
| Put Cast somewhere else | Where Review is depends on the form and on scrolling. And it mends one screen |
| Start the second again on any press | A member who hurries to Cast, and keeps tapping it, would never cast |
| A timer | It runs while the phone is still busy, before the screen is drawn. An animation starts with its first frame |
| A box to tick before Cast | Every member pays a step |

**The cost.** Nobody can cast within a second of pressing Review. A screen reader's double tap that sends a click with no count is not held back.

**Tests.** `web/test/browser/taps.test.ts` lines the two buttons up, and sends touch events: the second tap, a run of six, a double click, a press that is held, a held key, and a tap that would choose an option.
