# Bug 27: overload at the cutoff loses timely ballots

2027-01-06. In force. Fixed, as far as `auto_extend` reaches. The rest is open.

**How it showed.** A few per cent over capacity, 1,300 timely ballots were lost, one of them cast 34 s early. `auto_extend` was off by default. With it on, a tester of the port
lost 5,440 and 3,833 of 16,500 ballots to a surge of 4 s. A reviewer of what this journal admits showed that an outage of 1.8 s over the cutoff moved nothing, and read that a proxy's
line was never reported.

**The cause.** No fixed cutoff can count more than the capacity. And cause for an extension took five busy seconds in ten, or a pause of 2 s, although a member has no time to try again at the end.

**The fix.** `auto_extend` is 30 minutes by default, within `latest_cutoff` and half of an embargo. The letters and the ballot page say that the cutoff may move, and `propose` and `approve`
warn if it cannot. [Section 3.14](../docs/spec.md#314-extensions) has three new causes, all for the last seconds: a port that falls behind at all, a node that stands still for 250 ms,
and a quorum that is silent for 500 ms. They are looked for at each tick, since the seal does not wait for a heartbeat. A proxy's callers count for the first, if they wait.

At first a caller had to wait 250 ms, which left no margin. A tester lost up to 60 ballots with a burst just before the last 250 ms, in 7 runs of 11. At the very end 100 ms are now enough
(`a_short_wait_counts_only_if_it_may_make_a_timely_ballot_late`). That case then moved the cutoff and lost nothing in six runs of six.

**Tests.** `ports_that_fall_behind_for_a_moment_extend_the_cutoff_only_in_its_last_seconds`, `a_short_outage_of_every_node_extends_the_cutoff_if_it_could_make_a_timely_ballot_late`,
`a_wait_is_reported_though_nobody_is_dropped` and `auto_extend_is_on_by_default_as_far_as_there_is_room_and_its_absence_draws_a_warning`.
In a rerun of the surge of 4 s, the cutoff moved by 120 s and all 16,500 ballots were counted. The host was crowded, and the lab called that run void for its late browsers.
A surge of 1 s and a pause of every node for 0.9 s each moved it too, and cost no ballot. A calm round was sealed 0.04 s after its cutoff, and one with three dead servers after 1.1 s, with no consent.
600 browsers a second, meant as a control, also moved it: on that crowded host all nine ports dropped connections.

The checker grants the new cause of load only to a server that kept one of its own browsers waiting, in a round with no fault just then.
It sees a receipt of 500 ms and not the wait at the port, so it is a little looser on cause than it was.
Tests that make their rounds with `propose` and step the clocks now say `auto_extend = "off"`, so that none of them gains an extension.

**The cost.** A short flood can extend a vote, by 30 minutes in all by default. So can a host that stalls under a majority of the servers for a quarter of a second at the cutoff.
The result is later by the extension. Heartbeats and reports each have a new field.

**What is open.** Two timed cases in `tests/known-issues` show the first two.

- Overload that outlasts the whole allowance still loses timely ballots. No rule can count them.
- Far past capacity, a refusal can take over a minute, since it takes four handshakes. The tester lifted the limit on connections after the seal, and 500 members had no answer in place of 826. We tried nothing more.
- A proxy's line that is merely slow is cause only in the last 5 s, and status does not show it. Counting it as dropped connections was tried and undone: on a crowded host,
  `behind_a_named_proxy_the_limits_apply…` then rightly failed, since status reported members turned away when none was.
- A node does not see an overload of the proxy itself, or of the line before it.
- It takes a majority. A burst that makes ballots late at only four servers moves nothing: `known_issue_27_a_ballot_that_four_busy_servers_read_late_is_counted`.
- A cut of the whole network for under half a second may go unseen.
