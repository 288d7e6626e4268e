# Bug 324: a reissue that was made was called refused

2027-01-08. In force. Fixed before any release.

**How it showed.** In the checker's federation, two desks reissued one member at once, under two names. Both changes reached the board. One desk said `refused`, and "this was done before". A refused change must never be on the board.

**Cause.** A job looks again after its receipt. By then the other reissue had voided its code, which is also how an old request looks when it is repeated. The command printed that as a refusal like any other.
The simulation did not see it, since its model judges the typed outcome, and takes `Superseded` to mean that the change was made.

**Fix.** That outcome has a state of its own, `superseded`, and says that the change was carried out. It still exits with 3 and shows no code. Showing the code would be true of the moment of the receipt, but the clerk would post a letter that is known to be void.
