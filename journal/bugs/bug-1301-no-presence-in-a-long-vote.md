# Bug 1301: pages sent no presence in a chair's long vote

2027-01-10. In force. Fixed.

**Found** by a tester of the clients. A vote was called for three hours and closed by hand while the hall's network was down. All ten ballots were lost.

**Cause.** A page is present from two hours before the close, and took the call's latest close for that. A page that is cut off never hears the chair's.

**Fix.** It goes by the earliest close that a chair could set. The library had the same mistake the other way round: it knew of a series' chair, and not of a single vote's.

**Cost.** Pages of such a vote send presences all through it. **Tests.** The case of this number, and `web/test/unit/presence.test.ts`.
