"""Both verifiers on hand-made rounds that are honest up to the blobs of their outputs (3.8)."""

from parmix_verifier.encoding import pieces, u16, u32

from .making import pack
from .parties import Parties
from .rounds import Round
from .support import BothVerifiers

FORM = {
    "questions": [
        {"title": "", "options": [""] * 3, "kind": {"ranked": {"max": 2}}},
        {"title": "", "options": [""] * 2, "kind": {"up_to": {"max": 2}}},
    ],
    "comment_bytes": 4,
    "comments": "together",
}
SPOILED = None
BALLOTS = [([[2], [0, 1]], "hi"), ([[0, 2], [1]], ""), ([[0], []], ""), ([[0, 2], [1]], ""), ([[], []], ""), SPOILED]
RANKINGS = [([0], 1), ([0, 2], 2), ([2], 1)]
LIMIT = 12 + (4 + 4 * 3) + (4 + 4 * 2) + 4 + len(BALLOTS) * (8 + 2 * 2)


def tally(totals=(5, 1, 1), first=(1, 3, 0, 1), rankings=RANKINGS, second=(2, 1, 3), pairs=None):
    """By default, that of `BALLOTS`, counted by hand."""
    listed = b"".join(u32(len(answer)) + b"".join(map(u16, answer)) + u32(n) for answer, n in rankings)
    return b"".join([*map(u32, totals + first), u32(pairs or len(rankings)), listed, *map(u32, second)])


def stored(totals=(5, 1, 1), first=(1, 3, 0, 1), rankings=RANKINGS, second=(2, 1, 3)):
    """The same, as `result.json` has it."""
    questions = [{"blank": blank, "counts": counts} for blank, *counts in (first, second)]
    questions[0]["rankings"] = rankings
    return dict(zip(("ballots", "spoiled", "comments"), totals, strict=True), questions=questions)


FORGED = {
    "a ballot more": {"totals": (6, 1, 1)},
    "the spoiled row as a blank ballot": {"totals": (6, 0, 1), "first": (2, 3, 0, 1), "second": (3, 1, 3)},
    "a comment less": {"totals": (5, 1, 0)},
    "a vote moved": {"second": (2, 2, 2)},
    "a later preference counted": {"first": (1, 3, 0, 3)},
    "a second preference changed": {"rankings": [([0], 1), ([0, 1], 2), ([2], 1)]},
}
NOT_CANONICAL = {
    "rankings reversed": tally(rankings=RANKINGS[::-1]),
    "shorter rankings first": tally(rankings=[([0], 1), ([2], 1), ([0, 2], 2)]),
    "a prefix last": tally(rankings=[([0, 2], 2), ([0], 1), ([2], 1)]),
    "a ranking split in two": tally(rankings=[([0], 1), ([0, 2], 1), ([0, 2], 1), ([2], 1)]),
    "a ranking of no ballots": tally(rankings=[([0], 1), ([0, 2], 2), ([1], 0), ([2], 1)]),
    "the blank answer as a ranking": tally(rankings=[([], 1), *RANKINGS]),
    "empty rankings for a question that is not ranked": tally() + u32(0),
}
MALFORMED = {
    "empty": b"",
    "a byte less": tally()[:-1],
    "a byte more": tally() + b"\0",
    "padded to the limit": tally().ljust(LIMIT, b"\0"),
    "four billion rankings": tally(pairs=2**32 - 1),
    "an option that does not exist": tally(rankings=[([0], 1), ([0, 2], 2), ([65535], 1)]),
    "all ones": b"\xff" * len(tally()),
}
WRONG = {name: tally(**lie) for name, lie in FORGED.items()} | NOT_CANONICAL | MALFORMED


def blamed(server, lie):
    return [{"server": server, "evidence": {"lie": lie, "task": {"kind": "output", "batch": 0}}}]


class Tallies(BothVerifiers):
    def setUp(self):
        self.start(BALLOTS)
        self.honest = self.mix.output(0, tally())

    def start(self, ballots, batches=1):
        parties = Parties(len(ballots), form=FORM, batches=batches)
        form = parties.manifest.form.common.form
        plaintexts = [bytes(30) if ballot is SPOILED else form.encode(*ballot) for ballot in ballots]
        self.round = Round(self.new_path, parties, dict(enumerate(plaintexts)))
        [self.mix] = self.round.mixes

    def record(self, entries, recorded, tally=None, blamed=()):
        result = {"tracks": ["ballots"], "tally": tally or stored(), "anonymity": self.mix.anonymity, "blamed": blamed}
        return self.round.record([self.mix.entries, entries], self.mix.shuffles + recorded, **result)

    def accused(self, offer, recorded=True):
        """Servers 2 and 3 accuse server 1's offer, and then the honest one is accepted."""
        entries = [offer.stated(), offer.accuse(2), offer.accuse(3), *self.mix.accept(self.honest)]
        return self.record(entries, [self.honest, *[offer] * recorded], blamed=blamed(1, "accused"))

    def test_the_tally_counted_by_hand_is_right(self):
        self.assert_both(0, None, self.record(self.mix.accept(self.honest), [self.honest]))

    def test_a_wrong_tally_that_was_accepted_names_its_author_and_voucher(self):
        for name, blob in WRONG.items():
            with self.subTest(name):
                offer = self.mix.output(2, blob)
                self.assert_flaw(self.record(self.mix.accept(offer, 1), [offer]), "proof", [2, 1])

    def test_a_result_that_repeats_a_forged_tally_does_not_save_it(self):
        for name, lie in FORGED.items():
            with self.subTest(name):
                offer = self.mix.output(2, tally(**lie))
                self.assert_flaw(self.record(self.mix.accept(offer), [offer], stored(**lie)), "proof", [2, 3])

    def test_a_wrong_tally_of_the_true_plaintexts_is_evidence(self):
        for name, blob in WRONG.items():
            with self.subTest(name):
                self.assert_both(0, None, self.accused(self.mix.output(1, blob)))

    def test_accusing_a_right_tally_names_the_accusers(self):
        self.assert_flaw(self.accused(self.mix.output(1, tally())), "blame", [2, 3])

    def test_an_accused_tally_must_be_in_the_record(self):
        self.assert_flaw(self.accused(self.mix.output(1, b""), recorded=False), "files", [])

    def test_a_tally_must_have_the_length_that_its_offer_gives(self):
        lengths = [len(self.honest.blobs[0]), len(tally()) + 1]
        self.assert_flaw(self.accused(self.mix.output(1, tally(), lengths=lengths)), "files", [])

    def test_an_output_without_two_blobs_within_their_limits_is_misshapen(self):
        for name, offer in [
            ("no tally", self.mix.output(1)),
            ("two tallies", self.mix.output(1, tally(), tally())),
            ("a byte over the limit", self.mix.output(1, tally().ljust(LIMIT + 1, b"\0"))),
            ("plaintexts a byte too long", self.mix.output(1, tally(), lengths=[33 * len(BALLOTS) + 1, 0])),
            ("the greatest length", self.mix.output(1, tally(), lengths=[len(self.honest.blobs[0]), 2**64 - 1])),
        ]:
            with self.subTest(name):
                entries = [offer.stated(), *self.mix.accept(self.honest)]
                self.assert_both(0, None, self.record(entries, [self.honest], blamed=blamed(1, "misshapen")))

    def test_plaintexts_have_one_packing(self):
        for name, packing in {
            "none": lambda points: points,
            "padding kept": lambda points: b"".join(b"\x20" + point for point in pieces(points, 32)),
            "a length of 33": lambda points: b"\x21" + points[:32] + b"\0" + pack(points[32:]),
            "a point more": lambda points: pack(points) + b"\0",
            "a point less": lambda points: pack(points[:-32]),
            "empty": lambda points: b"",
        }.items():
            with self.subTest(name):
                offer = self.mix.output(2, tally(), packing=packing)
                self.assert_flaw(self.record(self.mix.accept(offer, 1), [offer]), "proof", [2, 1])
                self.assert_both(0, None, self.accused(self.mix.output(1, tally(), packing=packing)))

    def assert_unanimous_round_is_right(self, batches, rows):
        def of(n):
            return {"totals": (n, 0, 0), "first": (0, 0, n, 0), "rankings": [([1, 0], n)], "second": (0, n, 0)}

        self.start([([[1, 0], [0]], "")] * (rows * batches), batches)
        offers = [self.mix.output(0, tally(**of(rows)), batch=batch) for batch in range(batches)]
        entries = [entry for batch, offer in enumerate(offers) for entry in self.mix.accept(offer, batch=batch)]
        self.assert_both(0, None, self.record(entries, offers, stored(**of(rows * batches))))

    def test_a_right_tally_may_reach_the_limit(self):
        self.assert_unanimous_round_is_right(batches=1, rows=1)

    def test_batches_with_equal_tallies_share_a_file_and_add_up(self):
        self.assert_unanimous_round_is_right(batches=2, rows=2)
