"""Waiting, which ballots are owed a place, when an extension is allowed or owed, and what excuses a delay."""

import unittest
from types import SimpleNamespace

from promises import cutoff
from promises.rehearsal import Rehearsal
from promises.waiting import bases

CLOSE_MS, CUTOFF_MS = 90_000, 100_000


def fault(do, servers, from_ms, for_ms=None, **more):
    return [{"do": do, "server": server, "applied_ms": from_ms, "for_ms": for_ms, **more} for server in servers]


def round_with(faults=(), liars=(), auto_extend_s=60, extended_to_ms=(), seal_s=10, **more):
    """Nine servers and two witnesses, in a round that opened in 1970."""
    run = Rehearsal.__new__(Rehearsal)
    vars(run).update(
        round={"servers": 9, "tolerate": 3, "auto_extend_s": auto_extend_s}, tolerate=3, nodes=11, confirmers=0,
        window_ms=CLOSE_MS, first_cutoff_ms=CUTOFF_MS, closing_ms=CUTOFF_MS - CLOSE_MS, has_browsers=True,
        extended_to_ms=list(extended_to_ms), cutoff_ms=max([CUTOFF_MS, *extended_to_ms]), lies=dict.fromkeys(liars),
        manifest={"times": {"open_ms": 0}},
        record=SimpleNamespace(manifest={"times": {"open_ms": 0}}, extensions=list(extended_to_ms)),
        summary={"faults": list(faults), "close_to_seal_s": seal_s}, statuses=[], commands=[], history=[],
    )
    vars(run).update(more)
    return run


def said_busy(servers, at_ms, overloaded=False):
    spell = {"from_ms": at_ms, "until_ms": at_ms + 1, "ballots": 1, "connections": 0, "overloaded": overloaded}
    return [{"node": server, "turned_away": [spell]} for server in servers]


class Waiting(unittest.TestCase):
    def test_only_an_extension_by_hand_starts_the_allowance_afresh(self):
        self.assertEqual(bases(1000, [11_001, 70_000, 80_001]), [1000, 1000, 70_000, 70_000])

    def test_it_must_end_soon_after_the_outage_however_long_that_was(self):
        def is_too_long(until_ms):
            run = round_with(fault("kill", range(11), 0, 700_000), auto_extend_s=5400, extended_to_ms=[until_ms])
            return any(cutoff.waiting_ends_once_pages_have_had_time_to_come_back(run))

        self.assertEqual([is_too_long(755_001), is_too_long(760_001)], [False, True])


class OwedBallots(unittest.TestCase):
    def is_owed(self, at_ms, outcome="refused", done_ms=CUTOFF_MS, exact=True, **how):
        run = round_with(requests={0: {"at_ms": at_ms, "exact": exact}}, **how)
        return cutoff.is_owed(run, {"id": 0, "outcome": outcome, "done_ms": done_ms})

    def test_there_is_no_margin_through_three_liars_and_a_flood(self):
        flood = [{"do": "flood", "applied_ms": 0}]
        self.assertTrue(self.is_owed(CLOSE_MS, liars=range(3), faults=flood, auto_extend_s=0))
        self.assertFalse(self.is_owed(CLOSE_MS + 1))

    def test_an_outage_excuses_nothing_if_it_ends_two_periods_before_the_allowance(self):
        self.assertTrue(self.is_owed(CLOSE_MS, faults=fault("kill", range(11), 80_000, 59_999)))
        self.assertFalse(self.is_owed(CLOSE_MS, faults=fault("kill", range(11), 80_000, 60_000)))

    def test_the_allowance_and_the_close_follow_an_extension_by_hand(self):
        outage = fault("pause", range(11), 285_000, 17_000)
        self.assertTrue(self.is_owed(290_000, faults=outage, extended_to_ms=[300_000]))
        self.assertFalse(self.is_owed(290_000, faults=outage, extended_to_ms=[300_000], exact=False))

    def test_a_cut_of_the_members_excuses_as_little_as_an_outage_of_the_nodes(self):
        def cut(for_ms):
            return [{"do": "cut-members", "applied_ms": 80_000, "for_ms": for_ms}]

        self.assertEqual([self.is_owed(CLOSE_MS, faults=cut(ms)) for ms in (59_999, 60_000)], [True, False])

    def test_a_client_that_gave_up_in_an_outage_is_owed_nothing(self):
        self.assertFalse(self.is_owed(0, "unknown", 60_000, faults=fault("kill", range(11), 0, 70_000)))
        self.assertTrue(self.is_owed(0, "unknown", 60_000, faults=fault("kill", range(3), 0, 70_000)))


class Extensions(unittest.TestCase):
    def test_it_takes_more_than_t_faults_in_the_period_or_an_overload_to_allow_one(self):
        def may(faults=(), **how):
            return cutoff.may_lack_words(round_with(faults, **how), CUTOFF_MS, CUTOFF_MS)

        self.assertFalse(may(liars=range(3)))
        self.assertFalse(may(fault("kill", range(3), 0)))
        self.assertTrue(may(fault("pause", [3], CLOSE_MS, 300), liars=range(3)))
        self.assertFalse(may(fault("kill", range(11), CLOSE_MS - 6000, 1000)))
        self.assertTrue(may(statuses=said_busy([0], CLOSE_MS)))
        self.assertFalse(may(statuses=said_busy([0], CLOSE_MS - 1000)))
        self.assertFalse(may(statuses=said_busy(range(3), CLOSE_MS), liars=range(3)))

    def test_a_long_outage_allows_one_until_30_s_before_the_middle_of_the_period(self):
        def may(end_ms):
            return cutoff.may_lack_words(round_with(fault("kill", range(11), 0, end_ms)), CUTOFF_MS, CUTOFF_MS)

        self.assertEqual([may(65_000), may(65_001)], [False, True])

    def test_nodes_that_were_down_while_the_rest_went_on_allow_none_later(self):
        def may(do):
            faults = fault(do, range(3), 0, CLOSE_MS - 20_000) + fault("kill", [3], CLOSE_MS, 1000)
            return cutoff.may_lack_words(round_with(faults), CUTOFF_MS, CUTOFF_MS)

        self.assertEqual([may("kill"), may("pause")], [False, True])

    def test_words_may_rest_on_a_later_span_but_only_on_one_that_ends_by_the_seal(self):
        def is_too_soon(seal_s):
            run = round_with(fault("pause", range(6), CLOSE_MS, 5000), seal_s=seal_s)
            return any(cutoff.no_seal_comes_without_t_plus_1_servers_that_were_well(run))

        self.assertEqual([is_too_soon(14), is_too_soon(15)], [True, False])

    def test_one_is_owed_if_no_more_than_t_servers_can_have_been_well(self):
        def is_owed(faults=(), **how):
            return any(cutoff.no_seal_comes_without_t_plus_1_servers_that_were_well(round_with(faults, **how)))

        self.assertTrue(is_owed(fault("pause", range(6), CLOSE_MS, 1000)))
        self.assertTrue(is_owed(fault("pause", range(6), CUTOFF_MS - 1000, 1000)))
        self.assertFalse(is_owed(fault("pause", range(5), CLOSE_MS, 1000)))
        self.assertFalse(is_owed(fault("pause", range(6), CLOSE_MS - 1000, 1000)))
        self.assertFalse(is_owed(fault("pause", range(6), CLOSE_MS, 1000), auto_extend_s=0))
        self.assertTrue(is_owed(fault("kill", [0], 0), statuses=said_busy(range(1, 6), CLOSE_MS + 4000)))
        self.assertFalse(is_owed(statuses=said_busy([*range(5), 9, 10], CLOSE_MS + 4000)))
        self.assertFalse(is_owed(statuses=said_busy(range(6), CLOSE_MS + 6000)))
        self.assertTrue(is_owed(statuses=said_busy(range(6), CLOSE_MS + 6000, overloaded=True)))


def with_a_slow_receipt(wait_ms, seal_s=0, faults=(), **more):
    """One receipt of 200 was slow, and the seal came so long after the cutoff."""
    history = [{"outcome": "receipt", "sent_ms": 70_000, "done_ms": 70_000 + ms} for ms in [wait_ms, *[100] * 199]]
    return round_with(history=history, summary={"faults": list(faults), "close_to_seal_s": 10 + seal_s}, **more)


class Delays(unittest.TestCase):
    def is_late(self, seal_s, faults=(), **more):
        return any(cutoff.the_seal_follows_the_cutoff_soon(with_a_slow_receipt(1500, seal_s, faults, **more)))

    def test_a_slow_receipt_gives_the_seal_no_more_time(self):
        self.assertEqual([self.is_late(1), self.is_late(1.001)], [False, True])
        dead = fault("kill", [0], CUTOFF_MS - 1000)
        self.assertEqual([self.is_late(10, dead), self.is_late(10.001, dead)], [False, True])

    def test_only_more_busy_servers_than_the_round_tolerates_excuse_a_late_seal(self):
        late = [self.is_late(5, statuses=said_busy(range(count), CLOSE_MS + 1000)) for count in (1, 3, 4)]
        self.assertEqual(late, [True, True, False])

    def test_only_enough_operators_to_deny_a_quorum_hold_the_seal_for_a_minute(self):
        def signed(count):
            return [{"do": "extend", "server": server, "cutoff_ms": 900_000} for server in range(count)]

        self.assertTrue(self.is_late(10.001, commands=signed(3)))
        self.assertEqual([self.is_late(s, commands=signed(4)) for s in (70, 70.001)], [False, True])

    def test_a_flood_gives_a_receipt_no_more_time(self):
        flood = [{"do": "flood", "applied_ms": 0}]
        self.assertFalse(any(cutoff.receipts_come_soon(with_a_slow_receipt(1999, faults=flood))))
        self.assertTrue(any(cutoff.receipts_come_soon(with_a_slow_receipt(2000, faults=flood))))
