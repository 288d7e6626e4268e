# Bug 106: a server with a full disk could not sign an extension

2027-01-06. In force. Fixed.

**How it showed.** `extend` stopped with "No space left on device", and sent nothing. A damaged round secret stopped it too. Found by a tester of the
operator's tools.

**Cause.** It kept the consent before it sent it, and read the whole round's folder to find the signing key.

**Fix.** It sends the consent even if it cannot keep it, and says so. `extend`, `abort` and `give-up` read only the key and the manifest.

**Test.** `a_server_signs_with_a_damaged_secret_and_a_disk_that_keeps_nothing` in `cli/tests/guides/extending.rs`. It fails without the fix, and the
case that first showed the bug now passes.

**Cost.** None.
