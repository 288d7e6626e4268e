# Bug 855: a liar can have proposals refused after a change of bodies

2027-01-09. In force. Open.

**How it shows.** A tester of the third fixes suspected it, and `bug_855_*` shows it. A server offers a one-time key that it had in the old federation. The nodes that stayed know that key, and refuse the proposal.

**Cause.** The organiser knows which keys are taken from the notes in the federation's folder, and a new federation has a new folder.

**What is mended.** An [absent server](bug-862-an-absent-servers-used-keys.md) no longer causes it, and a refusal is [no dead end](bug-866-a-register-refused-for-good.md). The refusal names the server, and each try uses up at least one of its old keys. It has one for each earlier round and register.

**Why the rest is held back.**

- Reading the old federation's notes covers one change of bodies, and no first vote on a new list, whose folder leads to none. A liar picks a key that the notes miss.
- Taking only keys that over T peers list would leave honest servers without one for the seconds after `join`, and they could then neither mix nor decrypt.
- Nodes could overlook a clash across federations. That check is all that keeps an absent server's key from serving two rounds.
- The cure is for nodes to publish the keys that are taken, and for the organiser to believe T + 1 of them. That is a new format.
