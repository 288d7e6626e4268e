# Bug 866: a register that was refused for a key was never founded anew

2027-01-09. In force.

**How it showed.** A tester of the core changed a time after such a refusal, as the guide says, five times and from a new folder. Every proposal was refused. [Bug 862](bug-862-an-absent-servers-used-keys.md) is how the key came to be chosen.

**Cause.** The key was one of the register's founding keys. A correction takes new keys for its round, and keeps the register. A successor is kept for as long as the handover's digest is the same, so the whole line of letters was stuck.

**Fix.** Before it keeps a successor that lacks the roll, or a register with no letters, `propose` sends its terms again. If over T nodes refuse them for a key, it founds another, as it does when an agreement has lapsed. Liars alone cannot bring that about, and no other refusal counts.

**Test.** `tests/cases/change-of-bodies/bug_866_*`, for a successor and for a first vote. It failed before.

**Cost.** Such a `propose` asks each node once more, and waits up to 5 s for a silent one.
