# Bug 669: `restore` said "Restored" of a node that could not start

2027-01-09. In force.

**How it showed.** A tester of the operator's tools damaged `federation.json`, or deleted `node.toml`, and restored into the same folder. Nothing changed.

**Cause.** The settings and `public.json` were written only into a folder with no signing key, and the federation only if it was absent.

**Fix.** Each of the three is put back if it is missing or cannot be used. A sound one stays, since it may be newer than the backup. An unsound one is kept as `NAME.damaged`, since it may be the operator's edits with one slip.

**Test.** `a_restore_mends_the_files_that_a_node_starts_with`.

**Cost.** An old backup brings back the federation of its day. `restore` names it, as it does for a new folder.

**A second fix.** A `federation.json` that was damaged and still parsed could not be told from a later federation, and stayed. `join` now leaves a mark for each id in `joined/`, and `restore` replaces a file whose id has none. An older folder gets its mark when the node first runs.
`public.json` must describe the node just as the backup does. The test is `a_restore_tells_a_damaged_federation_that_parses_from_a_later_one`.
