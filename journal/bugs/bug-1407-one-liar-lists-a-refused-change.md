# Bug 1407: one lying node can put a refused change on a successor's list

2027-01-10. In force. Open.

**Found** by reading. The list takes each signed change that any one old node names. A liar can name one that the board refused, such as a revocation, and it then holds.

**Why one node is believed.** An honest node that has voted for a change cannot know that it did not become final, and refuses a list without it. It may be the only such node that answers.

**What was weighed.** Neither was built.

- *The desk leaves out what it knows to be refused.* An honest node that backed that change in a block that was dropped would then refuse to sign. With T liars who refuse too, the bodies could never change.
- *The issuer signs a no for each such change, and that binds the nodes.* This is the cure. It adds signed bytes to a successor, so it needs a new protocol version, and `models/Line.tla` must show that no veto can then block a change of bodies.

**A third way, without new signed bytes, fails too.** `propose` could leave out a change that fewer than T + 1 nodes name and the desk has not seen confirmed, and add it only once a node has refused for its lack. But a liar refuses as readily as it names, and the organiser cannot tell that from an honest node's refusal. Leaving it out for good, once a quorum has signed without it, is safe: a final change was backed by a quorum, so an honest signer would have refused. That needs two rounds of approval by every new body whenever an honest node did back it, since the list is part of the register's id. We did not build it for a case that takes a liar and a change that the issuer really signed.

**The design for the next protocol version.** A successor's file gets a second list, of the digests of the changes that its issuer disowns. The issuer's endorsement covers it.

- The desk disowns a change only if the board refused it, by T + 1 signed refusals, and it told its clerk so. One whose outcome is unknown stays on the list.
- A node excuses a change that it has only backed if that is disowned. It never excuses one that it knows as final.
- A refusal by T + 1 shows that an honest node found the change invalid for good, so no quorum has made it final. No honest node's veto is then left, which `models/Line.tla` must confirm.

**Test.** `known_issue_1407_…` in `crates/conformance/tests/lines.rs`, as an expected failure.
