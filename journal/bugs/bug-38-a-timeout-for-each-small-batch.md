# Bug 38: one liar held up a round with many constituencies

2027-01-06. In force. Fixed.

**How it showed.** A reviewer of the mix found in simulation that one liar made a round with 200 constituencies take 98 minutes in place of 3.

**Cause.** Any delivery restarted all of a server's queued timeouts, each of which is that of the largest batch. So a liar got a whole timeout for each tiny batch.

**Fix.** A batch of less than half the largest excuses only its part of a timeout, and 250 ms for what any delivery costs.

**Test.** `one_server_that_is_just_in_time_with_each_share_costs_under_three_times_the_time`, in simulation with 40 constituencies. With 200 the round now takes 230 s with the liar, and 145 s without.

**Cost.** An honest server that is slow with many small batches is taken over sooner, which repeats some small work.
