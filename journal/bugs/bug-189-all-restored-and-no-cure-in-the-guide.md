# Bug 189: the guide omitted the cure when every node was restored before the start

2027-01-07. In force. Fixed.

**How it showed.** The operator's guide allows any number of nodes to be restored before the board has run, and asked only for `parmix invite` afterwards.
The checker of the promises restored all eleven and did as it said. The round never opened, and no node had a status for it.

**Cause.** No backup holds the manifest or the roll, so a restored node fetches them from another. If all were restored, only the organiser has them.
[Bug 47](bug-47-ready-while-behind.md) put that in the nodes' logs, but not in the guide.

**Fix.** The guide says that the organiser must first run `parmix propose` again. That sends the same round, so the approvals stand. No code changed.

**Test.** `tests/cases/restores/bug_189_a_round_opens_after_every_node_was_restored.py` restores every node, proposes again, and takes a ballot through to the result. It also checks that the guide names the command.
The older rehearsal in which all nodes are restored never runs `parmix propose`.

**Cost.** None. The round still waits until the organiser acts.
