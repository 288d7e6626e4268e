# Bug 717: a vote was proposed again on its lost board

2027-01-09. In force.

**How it showed.** A tester of the operator's tools restored three nodes of five at once, and proposed again as the guide says. Everything exited with 0, and the round never began. With a new list, `approve` asked for more nodes while all were up.

**Cause.** A lost board has blocks, so it did not count as one that had not started. Only a sentence for people said that it was lost.

**Fix.** `GET /v1/node` lists lost boards. If T + 1 servers name one, `propose` founds a new register, or refuses if there are letters. `approve` asks its operator to remove the old round first, which destroys its secret. It still refuses if the servers show that the vote has opened.

**Test.** `tests/cases/proposals/bug_717_*`.

**Cost.** One command for each operator.
