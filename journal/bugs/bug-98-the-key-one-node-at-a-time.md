# Bug 98: `submit` lost a timely ballot while it waited for the key

2027-01-06. In force. Fixed.

**How it showed.** With servers 0 to 2 paused, a ballot that was begun 700 ms before the cutoff was refused. Found by a tester of the clients.

**Cause.** The client asked for the key one node at a time, 300 ms apart, and each node only once.

**Fix.** It asks T+1 at once near the cutoff, and after the first slow answer at any time. `submit` keeps asking for as long as its patience lasts.

**Test.** `near_the_cutoff_silent_servers_do_not_hold_up_the_key` in `client/tests/liars`. The case that first showed the bug now passes.

**Cost.** Up to T more small requests for each client.
