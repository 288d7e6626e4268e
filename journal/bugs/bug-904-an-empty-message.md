# Bug 904: an empty message used up a member's only one

2027-01-10. In force. Fixed.

**The problem.** With nothing typed, the page reviewed and sent a message, and later called it published. `submit --message ""` and the library did the same.

**The fix.** `Form::encode`, `encode_in` and `Round::encode` refuse a message that shows nothing, in a round with no questions: only white space, controls and invisible characters. The command and every program on the library go through those. The page has the same rule before its review. A blank ballot is still a ballot.

**Not chosen: calling it spoiled, or refusing it at the servers.** They see only a ciphertext, and old records must count as before. So decoding is unchanged, and `encode_even_if_empty` serves it, the lab, the corpus, and a sender who means an empty message as cover.

**Tests.** `a_message_that_shows_nothing_is_refused_…`, and the page and the command in `messages.test.ts`. The two property tests of the encoding now call `encode_even_if_empty`, on the same cases.

**A miss.** The corpus casts an empty message on purpose, and the first push of this fix made it panic.
