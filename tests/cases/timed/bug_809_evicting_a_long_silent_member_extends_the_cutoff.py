"""Across the close, idle callers keep every port's table full, so that a connection is evicted after twelve seconds.
A member's link takes fourteen to bring a request."""

from rig.eviction import cast_among_idlers

cast_among_idlers(callers_a_second=25, filling_s=18, delay_s=14)
