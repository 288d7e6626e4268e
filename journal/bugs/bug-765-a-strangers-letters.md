# Bug 765: a workbook's `A0111` revoked member 111

2027-01-09. In force.

**Found** by a tester of the clients. A list of leavers had associates with the format `"A"0000`. They were not on the roll, and the members with their bare numbers were revoked.

**Cause.** [Bug 607's fix](bug-607-number-formats.md) drops a format if the roll has the bare number, since older releases made rolls without formats. That is sound for the list that made the roll. A desk's list may name strangers.

**Fix.** In a desk's list, a format that adds letters is always kept.

**Tests.** The tester's case, in `tests/cases`.

**Cost.** On an old roll of bare numbers, a desk's workbook with such a format finds nobody, as its CSV would.
