# Bug 45: `finish` and `propose` fail on a slow link

2027-01-06. In force. Open.

**How it showed.** At 4 Mbit/s `propose` reaches no node, and `finish` keeps 11 MB of 209. Found by a tester of size and duration.

**Cause.** All transfers share the link at once. Each is dropped as too slow, and begins again from nothing.

**State.** Not attempted yet. Uploads should take turns, and downloads resume.

**Test.** `tests/known-issues/bug_45_propose_works_on_a_slow_uplink.py` is expected to fail.
