# Bug 32: a strict round can neither decrypt nor abort

2027-01-06. In force. Fixed.

**How it showed.** With every node up, the round stays at "decrypting", and `abort` says that it is too late. Found by a reviewer of the commands.

**Cause.** A proposal needs the keys of M − T servers, and `strict_secrecy` needs more confirmations than that.

**Fix.** A proposal is valid only if as many servers have a key as must confirm (spec 3.16). `propose` checks that before its question, and a node before it stores
the manifest or approves.

**Tests.** `a_strict_round_needs_a_key_of_each_server_that_must_confirm` in `server/folder/tests/organiser.rs`, and `tests/cases/operators/bug_32_a_strict_round_can_end.py`.

**Cost.** A strict round of nine servers can be proposed with two of them keyless, where it was three.
