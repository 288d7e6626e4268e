# Bugs 1506 and 1507: a shared browser mixes up a holder and a giver

2027-01-10. In force. Open.

**Found** by a tester of the page. Release 0.6.0 has both.

- **1506.** A holder's unconfirmed ballot by proxy is offered to its giver as their own, on the same browser. What is stored is named by the slot alone, and the page does not compare its mark for a proxy with the code.
- **1507.** "Remove my link and receipt" removes only those of the slot on the screen. The holder's other receipts stay. They hold no code or answer.

**Not tried.** A holder on a shared device should use a private window. **Tests.** The expected failures of these numbers.
