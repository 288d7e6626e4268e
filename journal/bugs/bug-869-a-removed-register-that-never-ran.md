# Bug 869: a restored node is sent to a register that all have removed

2027-01-09. Replaced by [membership runs a board](../membership-runs-a-board.md), which mends the bug. What is called open below was so then.

**How it shows.** A tester of the repairs had every server decline a first vote, and remove its register too. A restored node heard of it from a witness, and `/readyz` told its operator to approve it. It then waited for a board that nobody runs. Removing the register there ends that.

**Cause.** Since the last repair of [bug 818](bug-818-sent-to-a-declined-register.md), a removed register does not count as one that its node stays out of.

**Why it is held back.** A node that has removed a register cannot tell whether it ran, since taking a removal back clears the mark of approval. Counting it all the same is what lost records in 818. The marks on its rounds will not do either: a restored node knows only the proposals that it has heard of again, so one declined round could hide a register with others. The cure is a lasting mark that a register never ran, which folders of earlier versions lack. Being unready is the safe side.

**Test.** `bug_869_*`, which is expected to fail.
