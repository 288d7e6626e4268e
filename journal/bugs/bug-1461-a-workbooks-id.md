# Bug 1461: a workbook's id was taken for another member's

2027-01-10. In force. Fixed.

**Found** by a tester of the clients. A cell that showed 2027-002 by its number format revoked member 2. The same gave a delegate's place, and a code, to the wrong member.

**Cause.** A format was dropped if the roll had the bare number, for the sake of rolls that 0.4.0 made. [Bug 765](bug-765-a-strangers-letters.md) had exempted only formats with letters.

**Fix.** Every list but the members' own is read as it is shown.

**Cost.** On a roll of 0.4.0, a desk's workbook that pads its ids with zeros is refused, with the right spelling.

**Tests.** Three cases `bug_1461_*`.

**Left.** The members' own list keeps the fallback. A newcomer's id there that is misread is refused as a repeat, or is a conflict by its name.
