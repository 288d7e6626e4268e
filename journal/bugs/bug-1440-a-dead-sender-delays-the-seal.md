# Bug 1440: a dead sender delays the seal

2027-01-10. In force. Open.

**Who found it.** The independent check of 0.6.0.

**How it shows.** A sender that dies with a backlog delays a healthy seal by 4.5 minutes.

The servers cannot tell it from one that is frozen, and wait a twentieth of `auto_extend`.

**Cause.** It is the price of waiting for a frozen sender.

**Left to try.** None.

**No test shows it.** None has been written yet.
