# Bug 1451: the library did not hurry at the close of a single vote's chair

2027-01-10. In force. Fixed.

**Found** by a tester of the core. In an overload across a chair's close, clients reached only two or three servers in each half of the period. Four servers gave their word, and timely ballots were refused.

**Cause.** The library took the earliest possible close only from a series. With `chair_closes_from` it went by the latest close, hours away.

**Fix.** It hurries from `chair_closes_from`. **Cost.** A waiting ballot goes round faster from then on. **Test.** The timed case of this number.
