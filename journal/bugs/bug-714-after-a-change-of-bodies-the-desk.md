# Bug 714: after a change of bodies, the desk could not look up an earlier vote

2027-01-09. In force.

**Found** by a tester of the operator's tools. In the first vote's folder, `issuer look-up 1 --manifest manifest.json` said that the manifest is not of this folder's register. [The chair's half](bug-714-the-chairs-old-votes.md) has another cause.

**Cause.** The desk held every manifest against the latest register.

**Fix.** A look-up takes a manifest of any register of the line, since they all have the same slots. A mark or a letter still needs the latest. An earlier register's round is named by `--manifest`, since `--round` asks the latest board.

**Tests.** The tester's case, in `tests/cases`.

**Cost.** None.
