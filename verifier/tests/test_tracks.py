"""Both verifiers on hand-made rounds with comments apart (3.8, 4.1) or strict secrecy (3.9)."""

from parmix_verifier.encoding import u32
from parmix_verifier.shuffle import proof_length

from .forge import abort, form
from .parties import Offer, Parties, share_task, shuffle_task
from .rounds import Round
from .support import BothVerifiers

ANSWERS = {"ballots": 2, "spoiled": 0, "comments": 0, "questions": [{"blank": 0, "counts": [0, 2]}]}
COMMENTS = {"ballots": 2, "spoiled": 0, "comments": 1, "questions": []}


def blamed(server, lie, **task):
    return [{"server": server, "evidence": {"lie": lie, "task": task}}]


class TwoTracks(BothVerifiers):
    strict = False

    def setUp(self):
        self.parties = Parties(2, form=form(comment_bytes=2, comments="apart"), strict_secrecy=self.strict)
        first, second = self.parties.manifest.form.common.form, self.parties.manifest.form.comments.form
        plaintexts = [first.encode([[1]], "") + second.encode([], comment) for comment in ("hi", "")]
        self.round = Round(self.new_path, self.parties, dict(enumerate(plaintexts)))
        self.mixes = self.answers, self.comments = self.round.mixes
        tallies = [2, 0, 0, 0, 0, 2], [2, 0, 1]
        self.outputs = [mix.output(0, b"".join(map(u32, t))) for mix, t in zip(self.mixes, tallies, strict=True)]

    def publishing(self, track, confirmers=()):
        mix = self.mixes[track]
        return [*mix.entries, *map(mix.confirm, confirmers), *mix.accept(self.outputs[track])]

    def record(self, blocks, tracks, evidence=(), **result):
        """With the blobs and the result of the first so many tracks. With one, its log is short by default."""
        result.setdefault("short", tracks == 1)
        result |= {"tracks": ["answers", "comments"][:tracks], "tally": ANSWERS, "anonymity": self.answers.anonymity}
        if tracks == 2:
            result["comments"] = {"tally": COMMENTS, "anonymity": self.comments.anonymity}
        shuffles = [offer for mix in self.mixes[:tracks] for offer in mix.shuffles]
        return self.round.record(blocks, [*shuffles, *self.outputs[:tracks], *evidence], **result)

    def false_shuffle(self, author, batch, filler=0):
        blobs = [bytes([filler]) * 128, bytes(proof_length(1, 2, 5))]
        return Offer(author, shuffle_task(batch, 0), self.round.input_name(), blobs)

    def false_share(self, author, filler=0):
        return Offer(author, share_task(0), self.round.input_name(self.answers.rows), [bytes([filler]) * 160])


class Tracks(TwoTracks):
    def test_each_kind_of_record_has_its_own_blobs_and_result(self):
        blocks = [self.publishing(0), self.publishing(1)]
        for length, short, tracks, check in [
            (1, True, 1, None),
            (2, False, 2, None),
            (1, True, 2, "files"),
            (2, False, 1, "files"),
            (1, False, 1, "ending"),
            (2, True, 2, "ending"),
        ]:
            with self.subTest(blocks=length, short=short, tracks=tracks):
                self.assert_both(3 if check else 0, check, self.record(blocks[:length], tracks, short=short))

    def test_the_answers_record_stops_with_their_block(self):
        self.assert_flaw(self.record([self.publishing(0), []], 1), "ending")

    def test_the_answers_record_leaves_out_what_follows_in_their_block(self):
        false = self.false_shuffle(2, batch=1)
        blocks = [[*self.publishing(0), false.stated(), false.accuse(1), false.accuse(3), *self.comments.entries[:1]]]
        blame = blamed(2, "accused", kind="shuffle", batch=1, step=0)
        self.assert_both(0, None, self.record(blocks, 1))
        self.assert_flaw(self.record(blocks, 1, [false], blamed=blame), "files")
        self.assert_flaw(self.record(blocks, 1, blamed=blame), "result")
        self.assert_both(0, None, self.record([self.publishing(0) + self.comments.entries], 1))

    def test_neither_record_of_an_aborted_round_has_a_blob(self):
        blocks = [[*self.answers.entries[:2], *self.comments.entries[:2], *((server, abort()) for server in range(3))]]
        requests = [{"server": server, "reason": "no"} for server in range(3)]
        result = {"outcome": "aborted", "reason": "requested", "requests": requests}
        both = [self.answers.shuffles[0], self.comments.shuffles[0]]
        self.assert_both(0, None, self.round.record(blocks, **result))
        self.assert_both(0, None, self.round.record(blocks, short=True, **result))
        self.assert_flaw(self.round.record(blocks, both, **result), "files")
        self.assert_flaw(self.round.record(blocks, both[:1], short=True, **result), "files")
        self.assert_flaw(self.round.record(blocks, both, short=True, **result), "files")

    def test_what_follows_in_their_block_must_still_be_valid(self):
        self.assert_flaw(self.record([[*self.publishing(0), self.outputs[0].stated()]], 1), "entry", [0])

    def test_a_block_that_publishes_both_tracks_ends_both_records(self):
        blocks = [self.publishing(0) + self.publishing(1)]
        self.assert_both(0, None, self.record(blocks, 2))
        self.assert_both(0, None, self.record(blocks, 1))
        self.assert_flaw(self.record(blocks, 2, short=True), "files")

    def test_two_offers_for_a_published_track_are_still_evidence(self):
        output = self.outputs[1] = self.comments.output(1, self.outputs[1].blobs[1])
        for name, entry, server, task in [
            ("posted", self.false_shuffle(0, batch=0).stated(), 0, {"kind": "shuffle", "step": 0}),
            ("exposed", self.parties.expose(2, self.false_share(2), self.false_share(2, 1)), 2, {"kind": "share"}),
        ]:
            with self.subTest(name):
                blocks = [self.publishing(0), [*self.comments.entries, entry, *self.comments.accept(output)]]
                record = self.record(blocks, 2, blamed=blamed(server, "two-offers", batch=0, **task))
                self.assert_both(0, None, record)

    def test_no_step_follows_the_last(self):
        beyond = Offer(0, shuffle_task(0, 4), self.round.input_name(self.answers.rows), self.false_shuffle(0, 0).blobs)
        self.assert_flaw(self.record([self.answers.entries, [beyond.stated()]], 1), "entry", [0])

    def test_the_comments_are_shuffled_at_once_and_their_shares_are_due_only_after_the_answers(self):
        name = self.round.input_name(self.comments.rows)
        shares = [Offer(2, share_task(1), name, [bytes([filler]) * 160]) for filler in (0, 1)]
        for entry in shares[0].stated(), self.parties.expose(1, *shares):
            self.assert_both(0, None, self.record([self.comments.entries, [*self.publishing(0), entry]], 1))
            too_early = self.record([self.comments.entries, [*self.answers.entries, entry]], 1)
            self.assert_flaw(too_early, "entry", [entry[0]])


class StrictSecrecy(TwoTracks):
    strict = True

    def test_each_track_takes_three_confirmations_of_four(self):
        first = self.publishing(0, [0, 1, 2])
        self.assert_both(0, None, self.record([first, self.publishing(1, [3, 2, 1])], 2))
        self.assert_flaw(self.record([first, self.publishing(1, [3, 2])], 2), "entry", [0])
        self.assert_flaw(self.record([self.publishing(0, [0, 1, 2, 3])], 1), "entry", [3])

    def test_a_confirmation_of_the_answers_is_none_of_the_comments(self):
        blocks = [self.publishing(0, [0, 1, 2]), [*self.comments.entries, self.answers.confirm(3)]]
        self.assert_flaw(self.record(blocks, 2), "entry", [3])

    def test_a_share_is_neither_offered_nor_exposed_before_the_mix_is_confirmed(self):
        exposure = self.parties.expose(1, self.false_share(2), self.false_share(2, 1))
        for entry in self.false_share(2).stated(), exposure:
            unconfirmed = [*self.answers.entries, *map(self.answers.confirm, [0, 1])]
            self.assert_flaw(self.record([unconfirmed, [entry]], 1), "entry", [entry[0]])
            self.assert_flaw(self.record([unconfirmed, [self.answers.confirm(2), entry]], 1), "ending")

    def test_a_blamed_server_may_confirm(self):
        exposure = self.parties.expose(1, self.false_shuffle(2, batch=0), self.false_shuffle(2, batch=0, filler=1))
        entries = self.publishing(0, [0, 1, 2])
        entries.insert(len(self.answers.entries), exposure)
        blame = blamed(2, "two-offers", kind="shuffle", batch=0, step=0)
        self.assert_both(0, None, self.record([entries], 1, blamed=blame))
