# Bug 104: `extend` called an extension of a sealed board certain

2027-01-06. In force. Fixed.

**How it showed.** Four servers had voted for the seal, lost their disks and were restored. They said that they held the extension and had not voted
to seal. Found by a tester of the operator's tools.

**Cause.** A node answered `held` from a journal that it no longer had.

**Fix.** A node that ever starts without its journal marks that in the round's folder, and from then on answers `held-after-seal-vote`.

**Test.** `servers_that_have_forgotten_their_vote_for_the_seal_make_no_extension_certain` in `cli/tests/guides/extending.rs`. It fails without the
fix, and the case that first showed the bug now passes.

**Cost.** A restored node counts towards "certain" only once the extension is on the board. One row of the specification changed.
