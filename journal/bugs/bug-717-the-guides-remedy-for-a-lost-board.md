# Bug 717: a vote was proposed again on its lost board

2027-01-10. In force. Fixed.

**How it showed.** A tester of the operator's tools restored three nodes of five at once, and proposed again as the guide says. Everything exited with 0, and the round never began. With a new list, `approve` asked for more nodes while all were up.

**Cause.** A lost board has blocks, so it did not count as one that had not started. Only a sentence for people said that it was lost.

**Fix.** `GET /v1/node` lists lost boards. If T + 1 servers name one, `propose` founds a new register, or refuses if there are letters. `approve` asks its operator to remove the old round first, which destroys its secret. It still refuses if the servers show that the vote has opened.

**Test.** `tests/cases/proposals/bug_717_*`.

**It came back.** CI failed when `propose` ran after one server had called the board lost, and before a second had. Only the test was mended. A tester of suspected losses then forced it: too few answers counted as "not lost", and the vote went to the lost board.
Now, if any server says so, `propose` waits up to 20 s for T + 1 who agree, or who say that the board is well. Without either it refuses, unless all but T servers answer and deny it. The wait is out of the test.

**Cost.** One command for each operator. A liar can hold `propose` up for 20 s while the board is not well.
