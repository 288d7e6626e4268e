# Bug 672: an upgraded node served a record that the vote's audit page refused

2027-01-09. In force.

**How it showed.** A tester of the results gave an upgraded node's `record.tar` to the audit page and the verifier of 0.3.0.

**Cause.** The archive had gained `index/`, and those verifiers refuse a file that they do not know.

**Fix.** The archive of a round of version 3 has only the files that 0.3.0 put in it.

**Test.** `tests/cases/upgrades/bug_672_…`.

**Cost.** A mirror that is unpacked from such an archive has no index.
