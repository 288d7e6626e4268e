# Bug 911: browsers past capacity

2027-01-10. In force. Fixed in part.

**Who found it.** The benchmarks of the ports, and a tester of overload.

**How it showed.** Past capacity, browsers made up to 45 connections each, and waited for minutes. As a backlog drained, the ports counted as little as a quarter of their capacity.

**Cause.** A page that waits calls one server after another, and cannot stop those connections once one has answered. At the end of a backlog, nine handshakes in ten were for members who had finished.

**The fix.** Overloaded servers tell each other which addresses they have just served, and serve the others first. A page with no ballot yet pauses for up to 10 s. [Callers who have gone](../callers-who-have-gone.md) has the options, the figures and the costs.

**Which tests show it.** `in_an_overload_a_member_who_still_waits_goes_before_those_that_any_server_has_served` in `door.rs`, and `a_sparing_client_goes_on_asking_but_only_17_times_in_a_minute`.

**What is left.** A member who waits still makes some twenty connections a minute, and a backlog of a minute's overload drains no faster than in 0.6.0, since each caller who has gone must be accepted and reset. The gain was seen in single bursts of 30 s. No run with a burst of a minute ended in its time.
Behind nginx the node sees no handshake, so the notes gain nothing there.

Expected to fail: `known_issue_911`.
