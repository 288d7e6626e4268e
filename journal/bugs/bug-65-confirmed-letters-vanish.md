# Bug 65: `reissue --out` confirms codes whose file a power cut then takes

2027-01-06. In force. Fixed.

**How it showed.** On ext4, a power cut two seconds after exit 0 took `credentials.csv`, and the old codes were void. A tester of the disks found it.

**The cause.** Neither the folder of letters nor its parent was synced.

**The fix.** Both are synced before a code is confirmed or noted as delivered ([bug 02](bug-02-reissue-loses-codes.md)), and so are those of `invite`.

**Tests.** `letters_and_their_folder_are_synced_before_a_reissue_is_confirmed` watches the order of the syncs, and failed before the fix. The script, on real ext4,
now passes.

**The cost.** Three more syncs. The test needs a C compiler.
