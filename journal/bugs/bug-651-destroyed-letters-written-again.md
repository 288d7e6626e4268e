# Bug 651: letters that were destroyed during a mailing were written again

2027-01-09. In force.

**How it showed.** A tester of the console destroyed the letters while a mailing ran. At its end the mailing wrote five first codes into `letters-by-post/`, and one cast a ballot.

**Cause.** The mailing kept the letters' secret in memory, and never looked again.

**Fix.** [Catching up](bug-647-a-mailing-was-a-snapshot.md) drops that secret once its file is gone. A mailing of codes then stops, and a reminder goes on without first codes.
The letters for the post are made from the secrets on the disk, under the lock that `forget` takes.

**Cost.** Members whom the mailing had not reached need a reissue, as after any early `forget`.

**Test.** The case `bug_651_*` in `tests/cases`.
