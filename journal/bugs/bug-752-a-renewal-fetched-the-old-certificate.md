# Bug 752: a renewal fetched the old certificate

2027-01-09. In force.

**How it showed.** A review of the public port found it by reading.

**Cause.** A certificate is stored before its order is cleared. After a crash between the two, the next renewal finished that order again, and then rested for a third of a certificate's life: until the old one expired.

**Fix.** A stored order that gives nothing newer than the node has is cleared, and a new one follows at once.

**Test.** `an_order_that_a_crash_has_left_is_not_taken_for_a_renewal`.

**Cost.** None.
