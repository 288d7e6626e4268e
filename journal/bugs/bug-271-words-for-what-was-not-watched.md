# Bugs 271 to 273: three ways to an honest word that was not true

2027-01-08. In force. Fixed.

With three liars, the seal rests on one honest server's word. Each of these let a server give it although a timely ballot had not got through to it. All were found by reading, and shown in the core's tests.
A ballot is lost only if no other server gets it onto the board either, and we did not play that on real nodes.

| bug | the schedule | the fix |
|---|---|---|
| 271 | Two honest servers consent to a rung, and the liars complete it when its period is nearly over. The port reports drops, and calls its proxy, only until the cutoff that the node knows. So a flood in that period was unseen, and the server was well | Time past the cutoff counts as trouble for any later period. A rung's period begins at least 2 s after a consent to it, so an ordinary extension is not touched |
| 272 | A server's clock is ahead by less than G/4, which is allowed. Its first half is that much shorter, but clients need up to 2G/5 to reach every server | The first half ends by most nodes' clocks |
| 273 | A server's board lags, as on a disk that hangs, while its heartbeats flow. It answers "early" to a ballot under a new code. That cannot count as trouble, or anybody could extend a vote with a forgery | Heartbeats count the changes on the sender's board. A server that lacks some for 1.25 s, by T + 1 nodes' counts, is not well |

For 273 we considered the board's height. A loaded board can lag by a second with no harm done, since its ballots are then pooled and hold up the word anyway. Only a missing change makes a server turn a good ballot away unseen.

**What it costs.** An extension by hand that is agreed after the cutoff, to a time less than a period ahead, is followed by an automatic one if allowance is left. [Bug 826](bug-826-a-ballot-before-its-code.md) mended shorter lags and smaller leads.

**Tests.** `an_extension_that_comes_after_the_cutoff_and_its_own_close_gets_no_word`, `a_clock_that_is_somewhat_ahead_does_not_shorten_the_first_half` and `a_server_whose_roll_is_out_of_date_gives_no_word_unless_only_liars_say_so`, each with a mutation.
