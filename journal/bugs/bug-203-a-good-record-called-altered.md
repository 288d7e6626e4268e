# Bug 203: a good record was called altered

2027-01-08. In force. Fixed.

**How it showed.** The audit page said that a copy "has been altered" if Finder had left `.DS_Store` in it, or if the reader chose the folder above it. `parmix verify` said "WRONG" to both.

**Cause.** A record holds its files and nothing else, so that nobody reads an unverified file beside a verdict. Both fronts passed on whatever they were given.

**Fix.** The rule stays, in both verifiers. The page leaves out what file managers make, finds the one record below the chosen folder, and names any other stray file before it starts.
An archive gets no such search, since what it unpacks must be what was verified. `parmix verify` names the litter or the folder that was meant, and exits with 1, not 3.

**Tests.** The last test in `web/test/unit/saved.test.ts`, and `a_parent_folder_or_a_file_managers_litter_is_named_and_not_called_wrong` in `cli/tests/verify.rs`.

**A wrong first fix.** The page at first gave no verdict on a record with any other file too many, and named that file. `parmix verify` calls such a record wrong, and the two must agree.
Only the whole corpus showed it, since `make test` plays every eighth record. The page now passes such a file to the verifier.
