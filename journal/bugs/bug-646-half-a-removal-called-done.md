# Bug 646: with two issuers, the console called half a removal done

2027-01-09. In force.

**How it showed.** A tester of the console removed a member, and read "Done for member 3". The member then voted, after which nobody can revoke them. The command had said it rightly.

**Cause.** The console's library turned every success into `Done` with a wildcard, which dropped `can_still_vote`. An addition by the first issuer was "Done" in the same way, though its code did not work yet.

**Fix.** There are two more outcomes, `half-revoked` and `half-added`, and the match has no wildcard. The page warns, and says to tell the other issuer.

Whether an addition is whole is asked of the board, and not guessed from which issuer this is: a request may be confirmed again after the second issuer has acted.
"Entitled" is not enough either. A member whom one issuer has revoked and added again is still entitled in the old slot, so the slots are compared.

**What we left out.** The tester also missed the addition's voter number. The second issuer does not need it, since `--number` is only a cross-check, and clerks are never shown which slot is whose.

**Cost.** With two issuers, one more look-up for each new code. A program that reads the console's answers meets two new kinds.

**Tests.** The two cases `bug_646_*` in `tests/cases`.
