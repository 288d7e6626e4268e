# Bug 186: `finish` said to announce though it could not compare the changes

2027-01-07. In force. Fixed.

**How it showed.** A tester of the tools pointed out that a read error or a full disk turned the comparison with [the issuer's changes](bug-61-lost-changes.md) into a warning. `finish` then said "announce the result" and exited with 0,
even if the record lacked a revocation.

**Cause.** The result must not depend on `issuer.secret`, which `forget` destroys. That rule was applied to every error, though a file that is gone already has a test of its own.

**Fix.** `finish` still writes the result's files. It then says to announce nothing yet, gives the cause, and exits with 1. A folder without `issuer.secret` passes as before.

**Its limits.** Another round's folder that cannot be read still gives only a warning.

**Test.** `finish_announces_nothing_if_the_issuer_s_secret_is_there_and_cannot_be_read`.

**Cost.** While `issuer.secret` is there, `finish` passes only if that file and `round.toml` can be used. An organiser who cannot mend them checks the changes by hand, and moves the secret away.
