# Bug 718: the package replaced a restored node of 0.3.0 during its round

2027-01-09. In force.

**How it showed.** A tester of the operator's tools upgraded a node that had been restored, and had not fetched its manifest. Removing the package and installing it got past the guard too.

**Cause.** The guard knew a round's version only from its manifest, and ran only for an upgrade.

**Fix.** An approved round with no sound manifest counts as of version 3 if the package that is replaced is older than 0.4. The guard also runs for an installation.

**Test.** `tests/cases/upgrades/bug_718_*`.

**Cost.** After a purge the old version is unknown, so only a manifest shows it.
