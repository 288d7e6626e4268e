# Bug 1415: two false answers of a node that is not whole

2027-01-10. In force. Open.

**Who found it.** A tester of a node's life.

**How it shows.** A node with half of a 0.3.0 round's blocks calls it verified, and `give-up` of a finished vote succeeds on a starting node.

Each was seen once.

**Cause.** Not traced.

**Left to try.** Reproduce them.

**No test shows it.** They have not been reproduced.
