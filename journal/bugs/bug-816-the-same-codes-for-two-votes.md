# Bug 816: a copy of a vote's secrets was thought to give its codes to a second vote

2027-01-09. In force.

**Found** by a reader of [an old review](../reviewing-the-lists.md). It was to take a copy of the vote's folder from before the letters, and the federation's folder from a backup.

**It does not happen,** with 0.4.0 either. The issuer's key names the vote, and `propose` asks the nodes for that vote's rounds. So the copy's proposal is a correction, and is refused once the first has opened. The review is older than that rule.

**Test.** The case in `tests/cases` plays those steps.
