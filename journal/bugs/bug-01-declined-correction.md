# Bug 01: after a declined correction, the issuer revokes another member

2027-01-06. Replaced by [a desk with no memory](../a-desk-with-no-memory.md).

**How it showed.** The organiser edited the list, answered `propose` with no, and put the list back. 26 of 30 look-ups then went to another slot, and a late member
voted twice. A reviewer of the commands found it.

**The cause.** `propose` rewrote `issuer.secret` before its question, and nothing tied that file's map to the round but its sizes.

**The fix.** `issuer.secret` is now a file of notes that are only appended (`cli/issuer/notebook.rs`). A map names the digest of its roll, and every other note names
its round. `Map::open` is the one place that picks the notes of a round. We did not move the write behind the question, since with two issuers there is none to wait
for. The notes are in batches with checksums, and a command writes the last batch again before it relies on it: after a failed sync Linux keeps showing bytes that
are not on the disk. That is the issuer's part of bug 62.

**Tests.** `a_declined_correction_moves_no_member_and_forgets_no_late_one` failed before the fix. Both scripts that first showed it now pass. `guides/model.rs` holds
seeded random commands of one issuer and of two, with declined and accepted corrections, against a model of who may vote; it failed before the fix too.
`notes_that_a_command_acts_on_survive_an_earlier_failed_sync_and_a_power_cut` has a disk that behaves as Linux does.

**The cost.** `issuer.secret` and `letters.secret` have a new format, and a folder from before it is refused. Each different list that is proposed adds 16 bytes a
member to the file. A declined `propose` still rewrites `roll.bin`, so `invite` asks for another `propose`, which says that nothing has changed.
