# Bug 1483: an upgrade went ahead beside an open round that the body had not approved

2027-01-10. In force. Fixed.

**Found** by a tester of the operator's tools. A body that had declined an open vote of 0.5.0, or had been down since its proposal, could install and start the new program. That then dropped its peers' gossip as forged.

**Cause.** Both checks, the package's and the program's, passed over a round that was removed, or that the node had not seen begin.

**Fix.** Both now ask the servers about such rounds, and also about one that the body approved before its node went down.

The program's own blocks cannot decide. They do not tell a declined round that is open from one on a board that was lost, and to refuse that would leave its operator no way on. So at its first start on a folder, before it writes anything, `parmix serve` asks for the status of each old round whose key is not known to be retired.
It refuses if T + 1 servers say that the round is open, and it is not given up. Liars alone can thus stop no upgrade. An operator who has approved the round can still overrule that with `parmix retire --unfinished`.

It goes ahead if too few answer, since all bodies may upgrade at once. Its own blocks then decide, as before.

**Cost.** The first start after an upgrade takes 2 s more if there is such a round and a node is silent.

**Tests.** `tests/cases/upgrades/bug_1483_*`: one for the package, and one for the program. The second fails without this fix.

**Limit.** A node that has never heard of the round, or that reaches too few servers, cannot know of it.
