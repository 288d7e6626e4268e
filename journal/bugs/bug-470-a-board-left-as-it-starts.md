# Bug 470: a server left a board just as it started, and the others could not approve

2027-01-08. Replaced by [changing bodies in the office](../changing-bodies-in-the-office.md).

No ballot was lost, but a correction could not be approved, and the message gave no way out.

A correction that needs a new register must first be sure that the old round is dead. `parmix approve` asks the old board. If that board lists the round, the command withdraws it there. If the board has not started, the node removes it.

The case of bug 128 kills all servers just after they approve, and starts them again. Once in CI, the last server's `approve` ended with exit code 4 after some 20 s. Our own runs of that case had passed.
The log was cut short, so this cause is inferred from the code, and then reproduced by a case of its own:

1. The first server asked while the restarted nodes were still linking up. All said "no block yet", so it removed the register.
2. A node takes a quarter of a second to stop a board. In that time the board made its first block, with the proposal in it.
3. A later server saw the proposal, and had to withdraw it. The board had by then lost its quorum, for good.

The wrong guess was that "no block yet" is a lasting state. It lasts only if too few nodes run the board. So `approve` now waits, for up to 20 s, while M − T servers run a board that lists nothing. The round is then withdrawn on the board, as a fact that every later server reads.

We did not keep abandoned boards running, which would need no wait. Each holds a roll, of up to 1.7 GB, and an organiser who mends a list five times would leave five on every node.

One race remains: the operator who completes the old board's quorum may approve in the very quarter second in which another leaves. `propose` and `approve` therefore ask the nodes whether a quorum still runs that board.
If not, a proposal that it never approved is left there. One that it did approve takes each operator's removal, which `approve` names: liars could only pretend to have left, and the round could then open.

`tests/cases/proposals/bug_470_…` pauses the witness to hold the board before its first block. It fails without the wait.
