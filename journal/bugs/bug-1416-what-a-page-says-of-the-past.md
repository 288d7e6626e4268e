# Bug 1416: what a page says of earlier events

2027-01-10. In force. Open.

**Who found it.** Testers of the pages.

**How it shows.** A page that is loaded while the servers wait can name the wrong close.

A holder who is moved also loses their proxies unannounced.

**Cause.** A page knows of an abort only if it cast in that round.

**Left to try.** Ask the servers how the earlier round ended.

**No test shows it.** None has been written yet.
