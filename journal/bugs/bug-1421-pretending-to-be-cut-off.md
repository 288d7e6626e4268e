# Bug 1421: pretending to be cut off

2027-01-10. In force. Open.

**Who found it.** A reader of the code and the journal.

**How it shows.** 23 members who pretend to be cut off, or a stranger's short flood, can delay a result by 90 minutes. No fix is possible.

The delay is at most `auto_extend`, and no ballot is lost.

**Cause.** Whoever can really be cut off can pretend to be, so a rule that waits for the one waits for the other. We chose to lose time, and not ballots.

**Left to try.** Nothing.

Expected to fail: `bug_1421_*`.
