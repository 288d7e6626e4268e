# Bug 05: `backup` and `approve` overwrote the only good backup

2027-01-06. In force. Fixed.

A reviewer of the commands flipped a bit in `round.secret`. `backup --check` blamed the good backup, and `backup` replaced it and said to destroy its paper. And `approve`, on a node without
the secret, replaced the backup with one that had none.

**Cause.** Both believed the node's own files.

**Fix.** Before a backup is written, the signing key is checked against `public.json`, that against the federation, and the secret against the manifest. `approve` writes none if the secret is missing.
A backup is judged by the same public keys. If it is good and the node's copy is not, `--check` says so, and `restore` mends the node in place. Without a manifest it says that it cannot tell.
A tester of this fix found that a round's backup could still be made without `federation.json`, which is now refused.

**Tests.** `a_damaged_secret_replaces_no_backup_and_the_backup_mends_it`, `a_missing_secret_or_a_damaged_identity_replaces_no_backup` and `a_backup_with_a_wrong_secret_or_none_passes_no_check`.
Run again, both first cases keep the good backup.

**Cost.** A round cannot be backed up or approved while one of those files is damaged. Damage that leaves `node.toml` valid is not noticed, nor is damage to another node's entry when only the identity is backed up.
