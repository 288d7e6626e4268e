# Bug 113: with local questions alone, a short constituency's voter was told that part of the ballot was counted

2027-01-06. In force. Fixed.

A tester of the clients held a round with no common question, in which one constituency was short. `verify --receipt`, the audit page and the ballot page each told its voter that their
answers to the common questions had been counted. There were none.

**Cause.** The sentences assumed common questions.

**Fix.** In such a round `verify --receipt` and the audit page say that no answer was counted, and the Python verifier says "mixed" without "and counted". The ballot page and the public page
say only that no other question is affected. The exit code and the JSON are as before: the submission was mixed, and `local_aborted` is true.

**Test.** `web/test/browser/local.test.ts` reads the three that the tester did. The tester's own script now passes.

**Cost.** None.
