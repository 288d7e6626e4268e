# Bug 86: a power cut in `invite` leaves an approved round without letters

2027-01-06. Replaced by [a desk with no memory](../a-desk-with-no-memory.md).

**How it showed.** The round's id in `letters.secret` came back as zeros, and `invite` took that for another round's. A tester of the disks found it.

**The cause.** The id had no checksum.

**The fix.** The file has notes with checksums, as `issuer.secret` has ([bug 01](bug-01-declined-correction.md)). A seed of zeros, which an interrupted `forget`
leaves, counts as destroyed.

**Tests.** `invite_goes_on_after_a_power_cut_has_torn_its_note` failed before the fix. The script passes on real ext4 once it knows the file's new length, though in
that run the note came back whole.

**The cost.** None that we saw.
