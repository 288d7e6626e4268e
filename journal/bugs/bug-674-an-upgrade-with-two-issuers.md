# Bug 674: an upgrade with two issuers was a dead end

2027-01-09. In force.

**Found** by a tester of the operator's tools. Two issuers made a roll with 0.3.0. After the upgrade the round was proposed again and approved, and the second issuer could neither invite nor make the roll again.

**Cause.** Only the first issuer's folder was converted. The roll still fitted the list, so `propose` wrote no new file for the second, and the old one cannot be read.

**Fix.** In a folder from 0.3.0 that has no readable file for the second issuer, `propose` writes one and asks for the usual exchange. `issuer second` then makes that folder's map.

**Tests.** The tester's case, in `tests/cases`, on folders that 0.3.0 makes.

**Cost.** One more exchange between the issuers after the upgrade.
