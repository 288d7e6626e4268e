# Passing the roll to new bodies

2027-01-08. Replaced by [changing bodies in the office](changing-bodies-in-the-office.md).

A federation could change its bodies only by sending every member a new letter. The state machine already knew handovers, [as modelled](rejoining-and-successors.md), but no node could run a successor and no command made one.

## Who carries the proof

A successor's nodes need the receipts of M − T old servers, and the changes that those cover. We weighed three ways, and built only the last.

| way | against it |
|---|---|
| The organiser collects the agreements, and then proposes the successor with its proof | Every body acts twice, days apart. And the roll is handed over before any new node has shown that it can take it |
| Each new node asks the old nodes' public ports | It needs the old register's addresses from somewhere, and the old nodes may be gone by the time that a new one is restored |
| **A node of the old board writes the proof, and its peers fetch it** | T + 1 old nodes must stay. Replacing more takes two steps |

The proof checks itself, so one honest peer is enough. The commands stay `propose`, `approve` and `invite`: a server's approval of the first round is also its agreement to the handover.
Only a body that leaves needs a new command, and only if too few stay.

## Servers agree to an id

The first format had servers agree to a *nonce*, which was the hash of the rest of the successor's file. That failed as soon as it met the node's folder. Every other register's nonce covers its founding keys,
and a node that finds its own key unused concludes that it has never voted there. With no keys under the id, an organiser could send a restored node the same successor with fresh keys, and it would vote twice.
Nothing needed the nonce, since the id does not depend on the receipts. So the act names the id, and a special case is gone.

We also thought of agreeing only to the new federation, and not to one list of changes. A desk's change would then not void the agreements. But the organiser could found two successors, and a revocation on one would be missing on the other.
So a change still voids them. To make that rare, the organiser's own desk turns to the successor as soon as it is proposed.

## Old desks

An old board refuses changes after its handover, but at first it went on answering look-ups. A spare desk would have said that a member was on the roll after the successor had revoked them. We saw this in the design, before any run.
The old register now answers no look-up, and names the file that the desk lacks.

The first run on real processes found that the desk refused to open at all, because the folder's own manifest was of the old register.

## Not built: the successor of a lost board

The model has a second way to found one. Each node signs `tagged("parmix v4 stop", register ‖ a name for the successor ‖ the name of its highest notarized block)`, and never votes on that board again. A node that has lost its journal signs none.
Seven stops of eleven lose no change, and eight make the successor unique. With eight nodes that still have their journals, the board is not lost. So stops help only when exactly seven remain, and then they allow two successors.
We left them out. A board that is lost for good takes new letters.
