"""Who may consent to an extension for other servers' trouble, when that extension is owed, and what excuses a delay."""

import unittest
from types import SimpleNamespace

from promises.cutoff import (
    last_trouble_of_t_plus_1_servers_extends_the_cutoff, receipts_come_soon, servers_that_share_the_trouble,
    the_seal_follows_the_cutoff_soon,
)
from promises.outages import Outages

CUTOFF_MS = 100_000


def faults(dead, paused, pause_ms=300):
    kills = [{"do": "kill", "server": server, "applied_ms": CUTOFF_MS - 1000} for server in dead]
    return kills + [{"do": "pause", "server": server, "applied_ms": CUTOFF_MS - 400, "for_ms": pause_ms} for server in paused]


def may_all_sign(slow, ago_ms=1000, liars=(), dead=(), paused=(), struck=()):
    """Each of the servers `slow` kept a browser waiting, so long before the cutoff."""
    history = [{"id": server, "sent_ms": CUTOFF_MS - ago_ms, "done_ms": CUTOFF_MS - ago_ms + 600} for server in slow]
    run = SimpleNamespace(
        round={"servers": 9}, tolerate=3, lies=dict.fromkeys(liars), has_browsers=True, history=history,
        requests={server: {"via": server} for server in slow}, commands=[],
        outages=Outages([*faults(dead, paused), *struck], liars, 11, 3),
    )
    return bool(servers_that_share_the_trouble(run, CUTOFF_MS))


def is_owed(busy=(), ago_ms=1000, dead=(), paused=(), pause_ms=300, auto_extend_s=60):
    """Each of the servers `busy` says that it had no room for a ballot, so long before a cutoff that did not move."""
    spell = {"until_ms": CUTOFF_MS - ago_ms, "ballots": 1, "connections": 0}
    run = SimpleNamespace(
        round={"servers": 9, "auto_extend_s": auto_extend_s}, tolerate=3, lies={}, window_ms=CUTOFF_MS, cutoff_ms=CUTOFF_MS,
        record=SimpleNamespace(cutoff_ms=CUTOFF_MS), statuses=[{"node": server, "turned_away": [spell]} for server in busy],
        outages=Outages(faults(dead, paused, pause_ms), (), 11, 3),
    )
    return any(last_trouble_of_t_plus_1_servers_extends_the_cutoff(run))


class SharedTrouble(unittest.TestCase):
    def test_it_takes_t_plus_1_servers_that_lie_or_were_slow_in_the_last_two_seconds(self):
        self.assertTrue(may_all_sign(range(4)))
        self.assertTrue(may_all_sign([3], liars=range(3)))
        self.assertFalse(may_all_sign(range(3)))
        self.assertFalse(may_all_sign([0, 1, 9, 10]))
        self.assertFalse(may_all_sign([], liars=range(3)))
        self.assertFalse(may_all_sign(range(4), ago_ms=4900))
        self.assertFalse(may_all_sign([3], dead=range(3)))

    def test_a_dead_server_neither_adds_to_the_trouble_nor_hides_it(self):
        self.assertTrue(may_all_sign(range(1, 5), dead=[0]))
        self.assertTrue(may_all_sign(range(1, 4), paused=[0]))
        self.assertFalse(may_all_sign(range(4), dead=[0]))

    def test_only_a_fault_that_can_be_last_trouble_adds_to_it(self):
        def adds(do, ago_ms, **fault):
            three = [{"do": do, "server": server, "applied_ms": CUTOFF_MS - ago_ms, **fault} for server in range(3)]
            return may_all_sign([3], struck=three)

        self.assertTrue(adds("pause", 1900, for_ms=250))
        self.assertTrue(adds("slow", 9000))
        self.assertTrue(adds("cut", 9000, for_ms=10_000))
        self.assertTrue(adds("cut", 9000, peers=[7, 8, 9, 10]))
        self.assertFalse(adds("cut", 9000, peers=[10]))
        self.assertFalse(adds("pause", 1900, for_ms=249))
        self.assertFalse(adds("pause", 50_000, for_ms=100_000))
        self.assertFalse(adds("skew", 9000, by_ms=5))

    def test_plain_trouble_of_t_plus_1_servers_is_owed_an_extension(self):
        self.assertTrue(is_owed(range(1, 5), dead=[0]))
        self.assertTrue(is_owed(range(1, 4), paused=[0]))
        self.assertTrue(is_owed(paused=range(4)))
        self.assertFalse(is_owed(range(4), dead=[0]))
        self.assertFalse(is_owed([0, 1, 9, 10]))
        self.assertFalse(is_owed(range(4), ago_ms=2100))
        self.assertFalse(is_owed(paused=range(4), pause_ms=200))
        self.assertFalse(is_owed(range(4), auto_extend_s=0))


def with_a_slow_receipt(wait_ms, seal_s=0, dead=(), is_flooded=False):
    """A round with browsers and an extension left, in which one receipt of 200 was slow."""
    sent_ms = CUTOFF_MS - 30_000
    history = [{"outcome": "receipt", "sent_ms": sent_ms, "done_ms": sent_ms + ms} for ms in [wait_ms, *[100] * 199]]
    return SimpleNamespace(
        round={"servers": 9, "auto_extend_s": 60}, window_ms=CUTOFF_MS, cutoff_ms=CUTOFF_MS, commands=[], history=history,
        has_browsers=True, is_flooded=lambda *_: is_flooded, summary={"faults": [], "close_to_seal_s": seal_s},
        outages=Outages(faults(dead, ()), (), 11, 3),
    )


class Delays(unittest.TestCase):
    def test_a_slow_receipt_gives_the_seal_no_more_time(self):
        def is_late(seal_s, dead=()):
            return any(the_seal_follows_the_cutoff_soon(with_a_slow_receipt(1500, seal_s, dead)))

        self.assertEqual([is_late(1), is_late(1.001)], [False, True])
        self.assertEqual([is_late(15, dead=[0]), is_late(15.001, dead=[0])], [False, True])

    def test_a_flood_gives_a_receipt_no_more_time(self):
        self.assertFalse(any(receipts_come_soon(with_a_slow_receipt(1999, is_flooded=True))))
        self.assertTrue(any(receipts_come_soon(with_a_slow_receipt(2000, is_flooded=True))))
