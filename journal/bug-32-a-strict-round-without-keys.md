# Bug 32: a strict round can neither decrypt nor abort

2027-01-06. In force. Open.

**How it showed.** With every node up, the round stays at "decrypting", and `abort` says that it is too late. Found by a reviewer of the commands.

**Cause.** A proposal needs the keys of M − T servers, and `strict_secrecy` needs more confirmations than that.

**State.** Not attempted yet. `propose` and the nodes should demand as many keys as confirmations.

**Test.** `tests/known-issues/bug_32_a_strict_round_can_end.py` is expected to fail.
