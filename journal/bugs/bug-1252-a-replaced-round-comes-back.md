# Bug 1252: a replaced round is served again

2027-01-10. In force. Open.

**Who found it.** [The independent check of 0.6.0](../checking-0-6-0.md#what-the-check-found).

**How it shows.** A restored node serves a replaced round again, as withdrawn.

It breaks P61, and so `make check-promises` fails.

**Cause.** The node fetches every recent proposal, and removes a withdrawn one only if it had approved it.

**Left to try.** Remove a withdrawn round whether or not it was approved.

Expected to fail: `timed/bug_1252_*`.
