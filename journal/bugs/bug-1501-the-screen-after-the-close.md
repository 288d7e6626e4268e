# Bugs 1501, 1504 and 1505: the new screen after the close said too much

2027-01-10. In force. Fixed.

**Found** by a tester of the fix that shows no new ballot after the close, which caused all three.

| bug | how it showed | fix |
|---|---|---|
| 1501 | "Voting has closed", all through an extension | The page asks T + 1 servers again every 10 to 20 s. It had asked nothing before the cutoff |
| 1504 | A member whom an outage had kept waiting since before the close got no ballot | It goes by when the page was loaded, and not by when the servers answered |
| 1505 | "No ballot was cast with this link", though one came from another device in the closing period | That screen has no such bar, and the next look-up finds the ballot |

Our wrong guess was that the screen is final. The box is open behind it.

**Cost.** A late visitor's page, while in view, makes T + 1 requests every 15 s or so until the seal. **Tests.** The cases of these numbers.
