"""As in the case of bug 809, but with TLS. The idle callers finish their handshakes, and so does the member."""

from rig.eviction import SlowAfterHandshakes, cast_among_idlers

cast_among_idlers(callers_a_second=25, filling_s=18, delay_s=14, kind=SlowAfterHandshakes)
