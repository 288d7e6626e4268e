"""Across the close, idle callers keep every port's table full, so that a connection is evicted after two seconds.
A member's link takes three to bring a request."""

from rig.eviction import cast_among_idlers

cast_among_idlers(callers_a_second=150, filling_s=6, delay_s=3)
