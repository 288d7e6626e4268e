# Bug 1640: a copied `blobs` folder could make a node write any file

2027-01-10. In force. Fixed.

**How it showed.** A tester of the new speed work followed the operator's guide, and copied `blobs` from an auditor's record into a node. That folder had an `unsynced.log` with an entry named `../../../../node.toml`, and the next start rewrote that file. No release had the bug.

**Cause.** [The log of short files](../thousands-of-short-blobs.md) was read as the node's own. Its hashes only detect damage, and its names were joined to the folder unchecked. I had kept blobs as files because operators copy that folder, and did not see that the log can come with them.

**Fix.** A blob is taken from the log only under the hash of its content, and an entry of the journal only under a release's name. A file is removed before it is written, so no link is followed. At most 256 MiB of a log are read.

**Cost.** A start hashes the log's blobs once more.

**Tests.** The case of this number in `tests/cases/records`, and `a_strangers_log_changes_no_blob_and_writes_nothing_elsewhere`.

**Left.** Nothing that we know of.
