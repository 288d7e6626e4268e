# Bug 164: after a deleted manifest, the second issuer's marks vanished

2027-01-06. Replaced by [nothing-between-boards](../nothing-between-boards.md).

**How it showed.** A tester of the tools deleted `manifest.json`, corrected the list, and had the second issuer work in a fresh folder. No command warned, and a member with paper also voted online.

**Cause.** Without the manifest, `propose` finds the round to replace by its issuer's key. The handover to the second issuer did not, and so named no replaced round.

**Fix.** The handover finds it in the same way. The second issuer must then name its old folder.

**Test.** `a_deleted_manifest_hides_no_mark_from_a_second_issuer_in_a_fresh_folder` fails without the fix.

**Cost.** None.
