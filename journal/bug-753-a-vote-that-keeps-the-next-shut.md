# Bug 753: an open vote keeps the next round shut

2027-01-09. In force.

The bug is open. It is what [bug 374](bug-374-a-chair-kept-a-round-shut.md) left, and `bug_753_*` now shows it: a vote that every body has approved aborts unopened behind a chair's. No ballot is lost, since none is taken.

We weighed these, and built none:

| | why not |
|---|---|
| A server is not well while its round waits, so that `auto_extend` moves the close | The round would then open for a closing period or two, and could have a result from those few voters. An abort is better. |
| `approve` refuses a round that is due before an open vote's cutoff | A chair could then keep every vote of the organiser's from being approved. It does nothing for an extension. |
| The board moves the close by the time that was lost | That is the cure. It needs a rule in the round's chain, and an embargo and `latest_cutoff_ms` must move with it. |
