# Bug 1418: three servers with both witnesses

2027-01-10. In force. Open.

**Who found it.** The model of the board.

**How it shows.** Three servers with both witnesses can fork the board, and read a chosen ballot. No fix is possible.

After the seal, one witness and a lost journal can stand in for both. With nine servers no rule can both finish with three silent and be safe from this. [Security](../../docs/security.md#forks) has the argument.

**Cause.** Two quorums of eight among eleven share five nodes: three servers and two witnesses. If all five lie, each side has a final board, and two tallies that differ by one ballot give it away. The six honest servers split into three and three, and each three with the liars can decrypt. To rule that out takes seven servers' confirmations, and then three silent ones stop the round.

**Left to try.** Nothing. [Forks](../forks.md) has the options.

**No test shows it.** Only the models in `models/` show it.
