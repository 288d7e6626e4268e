# Bug 1483: an upgrade went ahead beside an open round that the body had not approved

2027-01-10. In force. Fixed in part.

**Found** by a tester of the operator's tools. A body that had declined an open vote of 0.5.0, or had been down since its proposal, could install and start the new program. That then dropped its peers' gossip as forged.

**Cause.** Both checks passed over a round that was removed, or that the node had not seen begin.

**Fix.** `preinst` asks the nodes about such rounds too. With [bug 1482](bug-1482-a-restored-node-refused-to-start.md) mended, a node that has started is no longer sent back to 0.5.0, which cost it its journal.

**Cost.** One more question at an upgrade, for each old round that the body never approved.

**Test.** `tests/cases/upgrades/bug_1483_*`.

**What is left.** Without the package, the program still starts. Its own blocks cannot tell a declined round that is open from one on a board that was lost, and to refuse that would leave its operator no way on. It would have to ask its peers before it opens its journal. `tests/known-issues/bug_1483_*` shows it.
