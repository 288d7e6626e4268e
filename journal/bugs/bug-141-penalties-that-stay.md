# Bug 141: a follower never forgot a node's failures

2027-01-06. In force. Fixed.

**How it showed.** `verify --follow` asks a node last for 2 s after a failure, and for twice as long after each further one. After eight in a whole round, one more hiccup put an honest node
behind the liars for 512 s, as long as a proved lie does. That cost only time. A tester of the clients suspected it, and a test confirmed it.

**The cause.** The count of failures never fell.

**The fix.** One failure is forgotten for each five minutes without another.

**Test.** `a_node_that_fails_once_an_hour_is_never_passed_over_for_long` in `download/src/source.rs` fails without the fix.

**The cost.** A node that is slow only now and then is tried again sooner. A lie still earns 512 s.
