# Bug 27: overload at the cutoff loses timely ballots

2027-01-06. Replaced by [closing-period](../closing-period.md), which fixes it as far as the allowance reaches. Fixed in part.

**Since then.** Every gap below was a race in the last second, between a member who had no time to try again and nodes that had to notice. A timely ballot now has a whole closing period.
`a_blackout_that_no_node_notices_loses_nothing_wherever_it_falls` drops every packet for 200 or 900 ms at each quarter second of it, and `a_stutter_with_no_node_to_spare_moves_nothing` guards the other side.
Two limits stay, and are in the promise: overload that outlasts the allowance, and servers that hear each other while members cannot reach them for most of a period. The rest of this entry is about the drain.

**How it showed.** A few per cent over capacity, 1,300 timely ballots were lost, one of them cast 34 s early. `auto_extend` was off by default. With it on, a tester of the port
lost 5,440 and 3,833 of 16,500 ballots to a surge of 4 s. A reviewer of what this journal admits showed that an outage of 1.8 s over the cutoff moved nothing, and read that a proxy's
line was never reported.

**The cause.** No fixed cutoff can count more than the capacity. And cause for an extension took five busy seconds in ten, or a pause of 2 s, although a member has no time to try again at the end.

**The fix.** `auto_extend` is 30 minutes by default, within `latest_cutoff` and half of an embargo. The letters and the ballot page say that the cutoff may move, and `propose` and `approve`
warn if it cannot. [Section 3.14](../../docs/spec.md#314-extensions) has three new causes, all for the last seconds: a port that falls behind at all, a node that stands still for 250 ms,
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

**Four narrower gaps, closed later.**

| the gap | the fix | the test |
|---|---|---|
| A member asks only T + 1 servers at the end, and a burst at just those four moved nothing | Once T + 1 servers say that they had trouble in the last 2 s, all consent | `a_ballot_that_four_busy_servers_read_late_is_counted`, `no_seal_overtakes_the_news_that_four_servers_were_busy` |
| A cut of under half a second could fall between heartbeats | Around the cutoff nodes send a pulse each 50 ms, and 250 ms without those of all but one of a quorum are cause. At first it took a whole quorum's, and with three dead servers and 1% loss a tester saw 2 of 9 calm votes extended. Then T + 1 peers' were enough, and another tester lost ten timely ballots at a site of five servers. Now a whole quorum's are asked for whenever a node is to spare (below). [Bug 148](bug-148-a-lost-packet.md) has the lossy network | `a_short_cut_of_a_site_with_five_servers_is_cause_though_they_hear_each_other`, `a_short_cut_of_the_network_extends_the_cutoff_if_it_could_make_a_timely_ballot_late`, `a_stutter_on_single_links_is_no_cause_even_with_no_node_to_spare` |
| A node did not see its proxy's own overload | In the last 5 s it calls its own public URL, and times that | `tests/cases/closing/bug_27_an_overloaded_proxy_extends_the_cutoff.py`, whose proxy is not nginx |
| Status did not show a proxy's slow line | It has a field of its own. Counting it as dropped connections was tried and undone, since none was dropped | `a_slow_line_is_shown_as_a_wait_and_not_as_members_turned_away` |

With them, three calm rounds were sealed within 0.07 s of the cutoff, and two with three dead servers after 1.1 s. No server consented.

They cost a new message, and three liars now need only one honest server with trouble to extend a vote. The checker allows for that. A node that can never reach its own public address still does not see its proxy,
and no node sees a line before the proxy that its own calls do not cross.

**A cut that leaves seven nodes together** was not seen, since each of the seven still heard all but one of a quorum. That allowance is for a lost packet when no node is to spare. So now it holds only
if fewer than q peers have sent a pulse lately. Otherwise a node needs a whole quorum's, and it still takes two peers that fall silent together to give it cause.
`a_short_cut_of_six_servers_and_a_witness_is_cause` and `a_short_cut_that_leaves_no_quorum_together_is_cause_with_two_servers_dead` failed before.
`three_liars_that_fall_silent_just_before_the_cutoff_and_claim_trouble_do_not_move_it` guards the other side. The cost is that three liars who fall silent need only one stutter of 250 ms on one link to extend a vote, where they needed two.
A tester then stopped three servers 1.2 s before the cutoff on a lossy network, and 4 of 15 votes were extended. So only peers that have sent a pulse in the last second count as spare. A cut that began earlier
is a silence of over 500 ms, which is cause anyway. The test is `nodes_that_sent_pulses_and_stopped_before_the_last_second_are_not_to_spare`. Three that stop within that second can still do it.
A tester stopped them 0.8 s before the cutoff, with 1% loss, and 3 of 6 calm votes were extended, against 0 of 5 before this rule. We keep the rule, since the bug that it mends lost ballots and this one loses none.
`known_issue_27_nodes_that_stop_within_the_last_second_leave_a_stutter_no_cause` is expected to fail.

**A blackout of 100 to 200 ms, half a second before the cutoff,** moves nothing. A tester lost 10 to 18 of the ballots begun in it, with members that open new connections. It seems that their first packet was lost, and was sent again after a second.
So short a silence is what one lost packet makes on a long link ([bug 148](bug-148-a-lost-packet.md)), so we did not make it cause.
Another tester found that the pages and the lab's clients lost none, but `parmix submit` lost 5 of 10 and 4 of 12: all its T + 1 requests need new connections, and it asked no other server for 2 s.
So from 2 s before the manifest's cutoff, it now asks one more server after each 200 ms with no answer (`Options::closing_retry`).
`near_the_cutoff_a_lone_ballot_gets_past_lost_requests_without_waiting_for_a_retry` fails without that. The cost is up to nine requests in place of four for a slow receipt, then and throughout an extension.
The tester's script then lost 0 of 12 twice, against 4 of 12 before. The library leaves it off, since a program with many ballots would double its requests in an overload. Such a program can still lose a ballot if it has no open connection, and so can any client if the blackout leaves no time to connect again.
`known_issue_27_a_blackout_of_a_fifth_of_a_second_in_the_last_second_is_cause` is expected to fail.

A tester of that repair still lost ballots with `submit`, in such a blackout. After an extension it first waits a second for the servers' clocks. Its request for the key asks one more node only every 300 ms.
And silent servers can use up the further tries. The request for the manifest, with one `--url`, had no second try at all.

All four have one cause: no node was asked again while a request to it was open. So with `closing_retry`, a request whose first packet is lost is now repeated on another connection (`client/src/repeat.rs`).
One of the T + 1 servers that are asked first is honest, so silent ones no longer matter. A copy counts only if it succeeds, and only one body is read. We did not skip or shorten the wait for the clocks,
since a clock that is past the cutoff may only be fast ([bug 147](bug-147-submit-on-a-fast-clock.md)). When every request for the key fails at once, `submit` now first pauses for 200 ms, where it paused for a second.

`tests/cases/timed/bug_27_submit_gets_past_a_short_blackout.py` has three silent servers of nine, and twelve members who begin in a blackout from 600 to 400 ms before the cutoff.

| the request that is lost | ballots lost before | with copies on a timer | with probes |
|---|---|---|---|
| the time, in an extension | 24 of 24 | 0 of 24 | 0 of 12 |
| the key | 24 of 24 | 0 of 24 | 0 of 12 |
| the ballot | 8 of 24 | 0 of 24 | 0 of 12 |
| the manifest | 24 of 24 | 0 of 24 | 0 of 12 |

The first version repeated every request with no answer after 200 and 400 ms. A tester showed that this was worse than the bug. On a narrow link every request is slow, so nine TLS handshakes became 27,
which delayed the key and then the ballot, throughout an extension. At 32 kbit/s one command gave up after 72 s with 50 minutes left, where it had taken 40 s.
These are nine honest servers with TLS and an extended cutoff, and for each member a link that the kernel shapes:

| kbit/s, queue | begun before the cutoff | no copies: lost, time | copies on a timer | with probes |
|---|---|---|---|---|
| 64, 64 kB | 24 s | 0 of 4, 14 to 16 s | 4 of 4, 43 to 79 s | 0 of 4, 17 s |
| 128, 64 kB | 12 s | 0 of 4, 4 to 7 s | 4 of 4, 18 s | 0 of 4, 4 to 7.5 s |
| 128, 16 kB | 6 s | 0 of 4, 5 to 6.5 s | 4 of 4, 9 to 14 s | 0 of 4, 6.2 to 6.6 s |
| 256, 64 kB | 5 s | 0 of 4, 2.5 to 3 s | 4 of 4, 10 s | 0 of 4, 2.8 to 3.3 s |
| 512, 64 kB | 2.5 s | 0 of 4, 1.3 s | 2 of 4, 2.7 to 4.5 s | 0 of 4, 1.4 to 1.7 s |

So a copy now needs evidence. Beside the request goes a probe: a bare TCP connection, closed at once. While none has connected, another follows after 200 and 400 ms. One copy leaves if a later probe connects
before the first, and within 200 ms. A busy queue keeps its order, and a full one is slow, so neither passes for a blackout. `a_request_that_is_only_slow_is_not_repeated` fails with the timer.
It replaces six tests whose nodes took a request and did not answer, which is just what must no longer cause a copy. The tests in `repeat.rs` check the rule on a paused clock, and only the timed case loses real packets.

At first the probes went on throughout an extension. A second tester then lost 5 of 8 ballots at 32 kbit/s, begun 35 to 45 s before the cutoff, and all at 24 kbit/s, where the build without probes lost none.
So a client now probes only for 2 s from its first request near the cutoff (`a_ballot_that_takes_long_stops_probing_every_node`). A third tester compared that with the build without probes:

| link, and lead before an extended cutoff | lost without probes | lost now |
|---|---|---|
| 32 kbit/s, 38 to 45 s | 0 of 56 | 0 of 56 |
| 32 kbit/s, 35 s | 0 of 38 | 18 of 38 |
| 40 kbit/s, 25 to 28 s | 0 of 54 | 21 of 54 |
| 64 to 256 kbit/s, barely in time | 28 of 94 | 34 of 94 |
| 24 to 48 kbit/s, 50 minutes | 0 of 20 | 0 of 20 |

**So a regression remains, and has no test.** It takes a narrow link, and a start within about 10 s of the least that the link needs. We keep the probes, as the third tester advised, since the old bug lost ballots on any link.
The blackout case still lost 0 of 48. The tests in `repeat.rs` now check that one copy is sent and that a refused one ends nothing. That tester found them less strict than the six that the timer had:
only the timed case goes through `Client`, and none pins the boundary of 2 s before the cutoff, or that all nodes share one time for probing.

A node spends no handshake on a probe, but charges its address for a connection. Three requests with their probes stay within a good standing, though not a fresh one. A member whose round trip is over 200 ms gets no copy.
A blackout that ends less than 200 ms and a handshake before the cutoff can still cost the ballot,
and so can one that meets a clock which is over a second slow. If the only `--url` refuses the connection, the command still ends at once and says so.

A cut that leaves a whole quorum together has no fix. Those eight nodes see three others fall silent and then claim trouble, which three liars can do at will, and liars alone must not move the cutoff.
`known_issue_27_a_short_cut_of_a_whole_quorum_from_the_members_is_cause` plays the same messages as the liars' test, and expects the opposite. With three servers dead, a cut of one more node goes unseen too if it is under 500 ms: it looks like a lost packet.

**Brief shedding before the last 5 s** is still no cause, though at first any shedding in the last minute was. A ballot that is told "busy" always is, but dropped connections need five seconds in ten.
A node cannot tell whose connection it dropped, so the old rule lets a flood of a moment, anywhere in that minute, extend a vote. `brief-flood-extends.patch` is that rule, and the tests against false alarms refuse it.
An open page tries again in time, but a member who closes it first has no receipt and no extension. `known_issue_27_ports_that_shed_for_a_moment_in_the_last_minute_extend_the_cutoff` keeps the old limit, and is expected to fail.

**What is open.** Two timed cases in `tests/known-issues` show it.

- Overload that outlasts the whole allowance still loses timely ballots, and no fix is possible. A ballot must reach some server by the last cutoff, or nothing tells it from a late one, which must be refused.
  Ports that take c ballots a second take at most c times the window and the allowance, and a crowd can be larger. An allowance with no end would let any flood keep a vote open for ever.
- Far past capacity, a refusal can take over a minute, since it takes four handshakes. The tester lifted the limit on connections after the seal, and 500 members had no answer in place of 826.
  We then tried that together with a page that asks no server again once it has refused. With 23,000 members, two runs without left 0 and 6,346 with no answer in a minute, and two runs with it 0 and 7,751.
  With 33,000 it was 16,663 without and 23,261 with. The host was crowded, and the lab called all but one of those runs void. They show no gain, so neither change was kept.
  Last we measured the most that a refusal in one answer could gain, on an idle host of 32 cores, with 22,000 members in 10 s and the ports on one core. The lab's browsers were made to believe the first refusal, which is not safe.
  In three runs as released, 2,666 to 6,240 members had no answer a minute after the cutoff. In three with that change all had one, the last after 37 to 40 s, and a member made 26 connections in place of 53.
  So it would halve the wait, and a crowd twice as large would again wait over a minute: with any fixed cost, a large enough crowd does. To be safe, one server would have to gather T + 1 refusals from its peers.
  That changes the gossip, the answer and every client, and was not built. The wait loses no ballot, and with `auto_extend` it comes only once the allowance is used up.

**Still open on 2027-01-10.** A ballot without a receipt is lost to an outage or overload that outlasts the automatic extension. No fix is possible. Expected to fail: `timed/bug_27_*`.
