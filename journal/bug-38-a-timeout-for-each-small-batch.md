# Bug 38: one liar holds up a round with many constituencies

2027-01-06. In force. Open.

A reviewer of the mix found in simulation that one liar makes a round with 200 constituencies take 98 minutes in place of 3. Any delivery restarts all of a server's queued timeouts, each of which is that of the
largest batch. Shares and outputs never count towards demotion. So a liar gets a whole timeout for each tiny batch.

No fix has been tried here. The reviewer's trial let a delivery excuse only its batch's part of a timeout, and passed the case.

`known_issue_38_one_server_that_is_just_in_time_with_each_share_costs_under_three_times_the_time` shows it in simulation, with 40 constituencies.
