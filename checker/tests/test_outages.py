import unittest

from promises.outages import Outages


def outages(*spells, nodes=11, liars=(), disk="kept", **more):
    faults = [{"do": "kill", "server": s, "applied_ms": at, "for_ms": lasts, "disk": disk} for s, at, lasts in spells]
    return Outages(faults, liars, nodes, 3, **more)


THREE_GONE = [(node, 0, None) for node in range(3)]


class WhatIsOwed(unittest.TestCase):
    def test_three_faults_excuse_nothing(self):
        self.assertTrue(outages(*THREE_GONE).result_owed)
        self.assertTrue(outages(*THREE_GONE).answer_owed(0, 10_000))

    def test_a_fourth_for_good_excuses_waiting(self):
        self.assertFalse(outages(*THREE_GONE, (3, 0, None)).result_owed)
        self.assertFalse(outages(*THREE_GONE, liars=[3]).result_owed)

    def test_strict_secrecy_may_wait_for_three_servers_but_still_owes_receipts(self):
        faults = [{"do": "kill", "server": server, "applied_ms": 0} for server in (0, 1, 9)]
        self.assertTrue(Outages(faults, [], 11, 3, servers=9, confirmers=7).result_owed)
        strict = Outages(faults[:2], [2], 11, 3, servers=9, confirmers=7)
        self.assertFalse(strict.result_owed)
        self.assertTrue(strict.tolerable(0, 10_000))

    def test_a_fourth_fault_excuses_the_cutoff_only_until_it_has_recovered(self):
        self.assertFalse(outages(*THREE_GONE, (3, 1000, 1000)).tolerable(6999, 9000))
        self.assertTrue(outages(*THREE_GONE, (3, 1000, 1000)).tolerable(7000, 9000))

    def test_nine_alone_may_wait_for_three(self):
        self.assertFalse(outages(*THREE_GONE, nodes=9).result_owed)
        self.assertTrue(outages(*THREE_GONE[:2], (2, 0, 5000), nodes=9).result_owed)

    def test_a_blackout_excuses_only_its_own_time(self):
        blackout = outages(*[(node, 5000, 1000) for node in range(11)])
        self.assertTrue(blackout.result_owed)
        self.assertFalse(blackout.answer_owed(0, 20_000))
        self.assertTrue(blackout.answer_owed(0, 21_000))

    def test_wiping_every_node_in_turn_excuses_nothing(self):
        self.assertTrue(outages(*[(node, 3000 * node, 1000) for node in range(11)], disk="empty").result_owed)
        self.assertFalse(outages(*[(node, 0, 1000) for node in range(4)], disk="empty").result_owed)

    def test_three_gone_and_one_disk_lost_after_the_seal_owe_a_remix(self):
        def owed(*lost):
            return outages(*THREE_GONE, *lost, disk="restored", servers=9, cutoff_ms=60_000).remix_owed

        self.assertTrue(owed((3, 61_000, 500)))
        self.assertFalse(owed((3, 59_000, 500)))
        self.assertFalse(owed((3, 61_000, 500), (4, 61_000, 500)))

    def test_four_of_eleven_restored_in_the_window_must_rejoin_if_all_the_others_answer(self):
        def owed(count, *more, nodes=11):
            restored = [(node, 0, 1000) for node in range(count)]
            return outages(*restored, *more, nodes=nodes, disk="restored", cutoff_ms=60_000).result_owed

        self.assertTrue(owed(4))
        self.assertFalse(owed(5))
        self.assertFalse(owed(4, nodes=10))
        self.assertFalse(owed(4, (9, 0, None)))
