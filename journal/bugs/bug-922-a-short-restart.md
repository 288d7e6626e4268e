# Bug 922: a short restart after the close earned the longest calm

2027-01-10. In force. Fixed.

**The problem.** A calm is as long as the trouble before it, up to 30 s. A server that started knew nothing of its last run, and took itself to have been down since the close. So restarts of most servers every half minute kept a vote open.

**The fix.** Between the close and the seal a server saves two times, every 2 s: until when members could reach it, and before when its earlier trouble lets no span begin. A start counts its absence from the first, and keeps the second.
A note that is missing, damaged or dated in the future counts as none, which is the old rule. A restart still spoils the span, since the server has forgotten the ballots that it held.

| option | why not |
|---|---|
| Save only when the process is told to stop | A crash is the case that matters |
| Save only the time of the last tick | A restart just after an outage would cut that outage's calm short, and lose ballots. `restart-forgets-its-calm.patch` shows a part of that |
| Ask the peers when they last heard this server | They may all have restarted, and liars could shorten the calm |
| The time of the last block | A board that has no work makes none |

**What it costs.** One small synced write every 2 s in the closing period, off the ballots' path. The absence is taken for up to 3.25 s longer than it was: the note's age, and a silence that may not have been noticed yet.
A clock that is put back while the server is down, by less than its absence, shortens the calm by as much.

**A wrong turn.** The first simulation of many short restarts failed, and we blamed the margin for unnoticed silence. The trace did not change without it. The simulator had never saved this note, since it saved only in scenarios with pages. It now saves wherever there is an allowance, as a server does.

**Tests.** Four in `closing/words.rs`, two simulations beside three liars in `outages.rs`, and the case. That now waits for the servers' notes before it kills them: its clocks jump past the close, and it killed within milliseconds of that. Its limit is the same.
