# Bug 1407: one lying node can put a refused change on a successor's list

2027-01-10. In force. Open.

**Found** by reading. The list takes each signed change that any one old node names. A liar can name one that the board refused, such as a revocation, and it then holds.

**Why one node is believed.** An honest node that has voted for a change cannot know that it did not become final, and refuses a list without it. It may be the only such node that answers.

**What was weighed.** Neither was built.

- *The desk leaves out what it knows to be refused.* An honest node that backed that change in a block that was dropped would then refuse to sign. With T liars who refuse too, the bodies could never change.
- *The issuer signs a no for each such change, and that binds the nodes.* This is the cure. It adds signed bytes to a successor, so it needs a new protocol version, and `models/Line.tla` must show that no veto can then block a change of bodies.

**Test.** `known_issue_1407_…` in `crates/conformance/tests/lines.rs`, as an expected failure.
