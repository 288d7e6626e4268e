# Bug 826: a ballot that came before its code held up no word

2027-01-09. In force. Fixed.

**How it showed.** A reader of the journal listed what [bugs 272 and 273](bug-271-words-for-what-was-not-watched.md) had left. The core's tests show both parts. We did not play them on real nodes.

**Causes.** A server whose board lagged by under 1.25 s told a ballot under a new code to try again, forgot it, and gave its word. And a clock's lead was measured only beyond half the tolerance, so the first half could end 0.5 s early.
With three liars, the seal rests on that one word.

**Fix.** The server keeps such ballots unchecked, and takes each in, as of its arrival, once the board has its code (`ledger/early.rs`). So the ballot is counted, and nothing is extended. Heartbeats report every lead, and only the alarm has a threshold.

We did not count every "early" answer as trouble once the roll changes. One forgery beside one true change would then extend a vote. That rule remains only for what finds no room.

**Tests.** The four from `a_ballot_that_came_just_before_its_code_holds_up_the_word_until_it_is_decided` on, in the core's `closing/words.rs`.

**Cost.** Up to 1,024 ballots in memory, and 10 bytes in a heartbeat for each peer that is ahead. Over 1,024 forgeries at each server, with a change to the roll in the same period, extend the vote.
A lead is still hidden by as much as the link's delay.
