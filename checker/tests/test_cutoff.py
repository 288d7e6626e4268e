"""Who may consent to an extension for other servers' trouble."""

import unittest
from types import SimpleNamespace

from promises.cutoff import servers_that_share_the_trouble
from promises.outages import Outages

CUTOFF_MS = 100_000


def may_all_sign(slow, ago_ms=1000, liars=(), dead=()):
    """Each of the servers `slow` kept a browser waiting, so long before the cutoff."""
    faults = [{"do": "kill", "server": server, "applied_ms": CUTOFF_MS - 1000} for server in dead]
    history = [{"id": server, "sent_ms": CUTOFF_MS - ago_ms, "done_ms": CUTOFF_MS - ago_ms + 600} for server in slow]
    run = SimpleNamespace(
        round={"servers": 9}, tolerate=3, lies=dict.fromkeys(liars), has_browsers=True, history=history,
        requests={server: {"via": server} for server in slow}, outages=Outages(faults, liars, 11, 3),
    )
    return bool(servers_that_share_the_trouble(run, CUTOFF_MS))


class SharedTrouble(unittest.TestCase):
    def test_it_takes_t_plus_1_servers_that_lie_or_were_slow_in_the_last_two_seconds(self):
        self.assertTrue(may_all_sign(range(4)))
        self.assertTrue(may_all_sign([3], liars=range(3)))
        self.assertFalse(may_all_sign(range(3)))
        self.assertFalse(may_all_sign([0, 1, 9, 10]))
        self.assertFalse(may_all_sign([], liars=range(3)))
        self.assertFalse(may_all_sign(range(4), ago_ms=4900))
        self.assertFalse(may_all_sign([3], dead=range(3)))
