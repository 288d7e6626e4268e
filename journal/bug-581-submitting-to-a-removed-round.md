# Bug 581: `submit` keeps trying a round that the nodes have removed

2027-01-08. In force. Open.

**What happens.** Every node answers 404. `parmix submit` says "No answer yet", and tries until a minute after the latest cutoff. Only then does it say what the servers answered. Nothing is lost,
and `--patience` ends it sooner. `known_issue_581` shows the client asking again after every server has said 404.

**Why it stays.** Stopping at T + 1 such answers would lose ballots. They are unsigned, and a restored node that has not fetched the round yet, or a proxy that is being set up, gives the same.
A removed round needs a signed answer of its own, which is a change of the wire format.

**Fixed in part on 2027-01-09.** That last guess was wrong. A register's status lists a removed round with its standing, and T + 1 servers that say "final" include an honest one. `submit` asks for that once it has waited 10 s, and stops 10 s later (`mended/bug_581_…`).
The library leaves it to its caller, through `Client::standing`, since a gateway's thousands of ballots must not each ask. If the register is removed too, nobody can tell, and `known_issue_581` stays.
