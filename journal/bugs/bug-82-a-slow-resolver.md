# Bug 82: a node whose first resolver was down never joined a board

2027-01-06. In force. Fixed.

A tester of the operator's tools made each look-up on one machine take 5 s. The node stayed off the board, and `preflight` blamed the firewalls.

**Cause.** The look-up counted towards the dial's 2 s, and its late answer was thrown away.

**Fix.** With [bug 81](bug-81-dead-names.md): a name's last answer is kept and dialled at once. Each dial has it refreshed in the background, at most once a second.
`preflight` gives look-ups their own time, and says which names fail or are slow.

**Tests.** Those of bug 81, `a_name_keeps_its_address_through_a_failed_look_up_and_follows_a_move`, and `preflight_tells_a_slow_name_from_a_closed_port`.
Run again, the first case's node is ready, and `preflight` says to check `/etc/resolv.conf`.

**Cost.** After a peer has moved, the first call goes to its old address. `preflight` waits up to 20 s for a dead name.
