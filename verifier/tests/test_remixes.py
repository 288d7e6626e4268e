"""Both verifiers on hand-made rounds in which a track is mixed again (3.17)."""

from parmix_verifier.hashing import digest

from .forge import abort
from .rounds import Mixed
from .test_tracks import TwoTracks, blamed

MAJORITY = [0, 1, 3]


class Remixing(TwoTracks):
    def consents(self, offer, batch, servers=MAJORITY, **more):
        return [self.parties.remix_consent(server, batch, offer.blobs[-1], **more) for server in servers]

    def lose(self, track, decrypted, offer=None, **task):
        """Gives the `Remix` for the last blob of an offer, by default the track's first, and begins a new attempt."""
        old, lost = self.mixes[track], offer or self.mixes[track].shuffles[0]
        attempt = old.first // 2 + 1
        self.released[track] += [attempt - 1] * decrypted
        new = self.mixes[track] = Mixed(self.round, old.track, old.first + 2, attempt, self.released[track])
        self.answers, self.comments = self.mixes
        self.outputs[track] = new.output(0, self.outputs[track].blobs[1])
        self.remixes.append(
            {
                "track": old.track.kind,
                "attempt": attempt,
                "task": {"batch": old.first} | (task or {"kind": "shuffle", "step": 0}),
                "blob": digest(lost.blobs[-1]).hex(),
                "servers": MAJORITY,
                "decrypted": decrypted,
            }
        )
        return self.parties.remix(2, self.consents(lost, old.first))

    def setUp(self):
        super().setUp()
        self.remixes, self.released = [], [[], []]

    def assert_right(self, blocks, tracks, **result):
        self.assert_both(0, None, self.record(blocks, tracks, remixes=self.remixes, **result))

    def assert_refused(self, blocks, entry):
        self.assert_flaw(self.record([*blocks[:-1], [*blocks[-1], entry]], 2), "entry", [entry[0]])


class Remixes(Remixing):
    def test_each_rule_refuses_its_remix(self):
        p, (first, second, *_) = self.parties, self.answers.shuffles
        good = self.consents(first, 0)
        shuffled = self.answers.entries[:3]  # The second shuffle is offered, and not accepted.
        for name, consents in [
            ("none", []),
            ("half", good[:2]),
            ("out of order", good[::-1]),
            ("one server twice", [good[0], *good[:2]]),
            ("no server", good[:2] + self.consents(first, 0, [4])),
            ("a false signature", [*good[:2], good[2][:-64] + good[1][-64:]]),
            ("two blobs", [*good[:2], p.remix_consent(3, 0, first.blobs[0])]),
            ("two batches", good[:2] + self.consents(first, 1, [3])),
            ("too far apart", good[:2] + self.consents(first, 0, [3], time=300_001)),
            ("another length", self.consents(first, 0, length=1)),
            ("another track's batch", self.consents(first, 1)),
            ("a later attempt's batch", self.consents(first, 2)),
            ("an offer that is not accepted", self.consents(second, 0)),
        ]:
            with self.subTest(name):
                self.assert_refused([shuffled], p.remix(2, consents))
        just_in_time = p.remix(2, good[:2] + self.consents(first, 0, [3], time=300_000))
        self.assert_flaw(self.record([[*shuffled, just_in_time]], 2), "ending")

    def test_nothing_of_a_replaced_attempt_counts(self):
        old, false = self.answers, self.false_shuffle(2, batch=0)
        before, remix = [false.stated(), *old.entries[:3]], self.lose(0, decrypted=False)
        exposure = self.parties.expose(1, false, self.false_shuffle(2, batch=0, filler=1))
        for entry in remix, old.entries[3], false.accuse(1), self.false_shuffle(3, batch=0).stated(), exposure:
            self.assert_refused([[*before, remix]], entry)
        blocks = [[*before, remix], self.publishing(0), self.publishing(1)]
        self.assert_right(blocks, 2)
        self.assert_flaw(self.record(blocks, 2, old.shuffles[:1], remixes=self.remixes), "files")
        self.assert_flaw(self.record(blocks, 2), "result")

    def test_a_lost_accused_offer_is_a_loss_and_its_blame_outlasts_it(self):
        false = self.false_shuffle(2, batch=0)
        blocks = [[false.stated(), false.accuse(1), false.accuse(3), self.lose(0, False, false)]]
        # Server 2 has a step and a vouch in every hand-made mix, so the blamed round can only be aborted.
        blocks.append([(server, abort()) for server in MAJORITY])
        result = {
            "outcome": "aborted",
            "reason": "requested",
            "requests": [{"server": server, "reason": "no"} for server in MAJORITY],
            "blamed": blamed(2, "accused", kind="shuffle", batch=0, step=0),
            "remixes": self.remixes,
        }
        self.assert_both(0, None, self.round.record(blocks, **result))
        self.assert_flaw(self.round.record(blocks, [false], **result), "files")

    def test_no_abort_becomes_valid_again_and_no_remix_follows_an_abort(self):
        mixed, aborts = self.answers.entries, [(server, abort()) for server in MAJORITY]
        remix = self.lose(0, decrypted=True)
        self.assert_refused([[*mixed, remix]], aborts[0])
        self.assert_refused([[*mixed[:2], *aborts]], remix)
        self.assert_flaw(self.record([[*mixed[:2], *aborts], [remix]], 2), "ending")

    def test_a_round_that_has_ended_ends_again_after_a_remix_in_a_later_block(self):
        ended, stale = [self.publishing(0), self.publishing(1)], self.false_shuffle(3, batch=1).stated()
        self.assert_flaw(self.record([*ended, []], 2), "ending")
        self.assert_refused([*ended, []], stale)
        remix = self.lose(1, True, self.outputs[1], kind="output")
        self.assert_refused(ended, remix)
        # The answers are published, but no entry of this block published them.
        self.assert_flaw(self.record([*ended, [], [remix]], 1, remixes=self.remixes), "ending")
        blocks = [*ended, [], [remix, *self.publishing(1)]]
        self.assert_right(blocks, 2)
        blocks += [[self.lose(0, True)], self.publishing(0), [self.lose(0, True), *self.publishing(0)]]
        self.assert_right(blocks, 2)

    def test_the_answers_record_is_of_the_last_entry_that_published_them(self):
        first = self.publishing(0)
        as_before = self.record([[*first, self.parties.remix(2, self.consents(self.answers.shuffles[0], 0))]], 1)
        self.assert_both(0, None, as_before)
        self.assert_right([[*first, self.lose(0, True), *self.publishing(0)]], 1)

    def test_the_comments_may_be_decrypted_while_published_answers_are_mixed_again(self):
        blocks = [self.publishing(0), [self.lose(0, True), *self.publishing(1)], self.publishing(0)]
        self.assert_right(blocks, 2)

    def test_the_comments_wait_for_answers_that_were_never_published(self):
        blocks = [self.answers.entries, [self.lose(0, True), *self.comments.entries]]
        self.assert_refused(blocks, self.outputs[1].stated())


class StrictSecrecy(Remixing):
    strict = True

    def test_each_attempt_takes_confirmations_of_its_own(self):
        old = self.answers
        blocks = [[*old.entries, old.confirm(0), old.confirm(1), self.lose(0, decrypted=False)]]
        self.assert_refused([*blocks, self.answers.entries], old.confirm(2))
        self.assert_flaw(self.record([*blocks, self.publishing(0, [2, 3])], 1), "entry", [0])
        self.assert_right([*blocks, self.publishing(0, [0, 1, 2])], 1)
