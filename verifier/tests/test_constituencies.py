"""Both verifiers on hand-made rounds with constituencies (3.8), rules (4.5) and an embargo (3.9).

Every result here is worked out by hand, but for its anonymity reports.
"""

from parmix_verifier.encoding import u32
from parmix_verifier.hashing import digest

from .forge import CUTOFF, abort, constituency, first_receipt, form, issuing, question, times, write_record
from .parties import Offer, Parties, share_task
from .rounds import Mixed, Round
from .support import VERIFIERS, BothVerifiers, verdict

REVEAL = CUTOFF + 500
HALF = {"numerator": 1, "denominator": 2}
MOTION = question(rule={"decides": {"motion": {"needs": "at_least", "share": HALF, "of": "roll"}}})
SEAT = question(3, rule={"decides": {"seats": 1}, "least_turnout": {"share": HALF}}, random_order=True)
WIDE = question(240, {"up_to": {"max": 240}})

# Constituency 1 is short in spite of its late member. It is pooled with 0, which has more inputs than 2.
REGIONS = [
    constituency(4, 1, assumed_known=1, min_inputs=2, questions=[SEAT]),  # slots 0 to 3, and 9
    constituency(2, 1, min_inputs=2, questions=[SEAT, WIDE]),  # 4 and 5, and 10
    constituency(3, 0, min_inputs=2, questions=[question(), SEAT]),  # 6 to 8
]
VOTES = {  # in board order: the common answer, and the local ones
    10: (0, [[0], []]),
    7: (1, [[0], [2]]),
    2: (0, [[1]]),
    4: (0, [[0], []]),
    0: (0, [[1]]),
    6: (1, [[0], [0]]),
    1: (1, [[2]]),
}


def tally(ballots, *counts):
    return {"ballots": ballots, "spoiled": 0, "comments": 0, "questions": [{"blank": 0, "counts": c} for c in counts]}


def blob(counted):
    fields = [n for one in counted["questions"] for n in [one["blank"], *one["counts"]]]
    return b"".join(map(u32, [counted["ballots"], 0, 0, *fields]))


TRACKS = [
    ("answers", [0, 1], tally(5, [4, 1])),
    ("answers", [2], tally(2, [0, 2])),
    ("local", [0], tally(3, [0, 2, 1])),
    ("local", [2], tally(2, [2, 0], [1, 0, 1])),
]
COMMENTS = tally(7)
ABORTED = {"track": "local", "constituencies": [1], "inputs": 2, "outcome": "aborted", "reason": "too-few-inputs"}
TURNOUT = [
    {"electorate": 3, "inputs": 3, "late_inputs": 0, "short": False},
    {"electorate": 3, "inputs": 2, "late_inputs": 1, "short": True},
    {"electorate": 3, "inputs": 2, "late_inputs": 0, "short": False},
]
CHANGES = {"reissued": [0], "added": 1, "revoked": 1, "inputs": 1, "on_paper": 1}
ELECTION = {"electorate": 3, "finding": "elected"}
DECLARATIONS = [
    {"question": 0, "electorate": 9, "turnout": 7, "finding": "lost", "votes": 4, "base": 9, "needed": 5},
    {"constituency": 0, "question": 0, "turnout": 3, "elected": [1], "tied": [], **ELECTION},
    {"constituency": 2, "question": 1, "turnout": 2, "elected": [], "tied": [0, 2], **ELECTION},
]


class Regions(BothVerifiers):
    settings = {}

    def setUp(self):
        asked = form(comment_bytes=1, comments="apart", constituencies=REGIONS, by_constituency=True)
        asked["questions"] = [MOTION]
        p = self.parties = Parties(9, form=asked, issuing=issuing(late_members=2, paper=1), **self.settings)
        changes = [p.change(10, 0), p.revocation(3, 0), p.mark(8, 0)]
        self.round = Round(self.new_path, p, {member: self.plaintext(member) for member in VOTES}, changes)
        *self.questions, self.comments = self.round.mixes

    def plaintext(self, member):
        """The point that pads a narrow local form is zeros here, which must spoil nothing."""
        manifest, (common, local) = self.parties.manifest, VOTES[member]
        local = manifest.form.local[manifest.constituencies.number_of(member)].form.encode(local, "")
        answers = manifest.form.common.form.encode([[common]], "") + local.ljust(60, b"\0")
        return answers + manifest.form.comments.form.encode([], "")

    def outputs(self):
        return [mix.output(0, blob(counted)) for mix, (_, _, counted) in zip(self.questions, TRACKS, strict=True)]

    def mixing(self):
        return [entry for mix in self.questions for entry in mix.entries]

    def publishing(self):
        return [entry for mix, one in zip(self.questions, self.outputs(), strict=True) for entry in mix.accept(one)]

    def result(self):
        by_track = [
            {"track": kind, "constituencies": members, "inputs": counted["ballots"], "outcome": "published"}
            | {"tally": counted, "anonymity": mix.anonymity}
            for mix, (kind, members, counted) in zip(self.questions, TRACKS, strict=True)
        ]
        return {
            "constituencies": TURNOUT,
            "tracks": ["answers", "local"],
            "tally": tally(7, [4, 3]),
            "anonymity": self.questions[1].anonymity,
            "by_track": [*by_track[:3], ABORTED, by_track[3]],
            "declarations": DECLARATIONS,
            "changes": CHANGES,
        }

    def answers_record(self, blocks, **changes):
        recorded = [offer for mix in self.questions for offer in mix.shuffles] + self.outputs()
        return self.round.record(blocks, recorded, short=True, **self.result() | changes)

    def whole_record(self):
        output = self.comments.output(0, blob(COMMENTS))
        blocks = [self.mixing(), self.publishing(), [*self.comments.entries, *self.comments.accept(output)]]
        recorded = [offer for mix in self.round.mixes for offer in mix.shuffles] + [*self.outputs(), output]
        comments = {"tally": COMMENTS, "anonymity": self.comments.anonymity}
        result = self.result() | {"tracks": ["answers", "local", "comments"], "comments": comments}
        return self.round.record(blocks, recorded, **result)


class Constituencies(Regions):
    def test_the_result_worked_out_by_hand_is_right_and_no_other(self):
        self.assert_both(0, None, self.whole_record())
        blocks, by_track = [self.mixing(), self.publishing()], self.result()["by_track"]
        self.assert_both(0, None, self.answers_record(blocks))
        for name, changes in {
            "the anonymity of the larger track": {"anonymity": self.questions[0].anonymity},
            "the aborted questions last": {"by_track": [*by_track[:3], by_track[4], ABORTED]},
            "a late input makes it enough": {"constituencies": [one | {"short": False} for one in TURNOUT]},
            "the motion carried": {"declarations": [DECLARATIONS[0] | {"finding": "carried"}, *DECLARATIONS[1:]]},
        }.items():
            with self.subTest(name):
                self.assert_flaw(self.answers_record(blocks, **changes), "result")

    def test_nothing_is_decrypted_before_the_last_local_track_is_mixed(self):
        early = [*self.mixing()[:-1], self.outputs()[0].stated()]
        self.assert_flaw(self.answers_record([early]), "entry", [0])

    def test_the_answers_and_the_comments_wait_for_the_last_local_track(self):
        blocks = [[*self.mixing(), *self.comments.entries], self.publishing()[:-1]]
        self.assert_flaw(self.answers_record(blocks), "ending")
        self.assert_flaw(self.answers_record([*blocks, [self.comments.output(1, b"").stated()]]), "entry", [1])

    def test_a_remix_of_one_track_takes_numbers_after_those_of_all_five(self):
        old, mixed = self.questions[1], self.mixing()
        lost, new = old.shuffles[0].blobs[-1], Mixed(self.round, old.track, 6, attempt=1, released=[0])
        remix = self.parties.remix(0, [self.parties.remix_consent(server, 1, lost) for server in range(3)])
        self.questions[1] = new
        reported = {"track": "answers", "attempt": 1, "constituencies": [2], "blob": digest(lost).hex()}
        reported |= {"task": {"kind": "shuffle", "batch": 1, "step": 0}, "servers": [0, 1, 2], "decrypted": True}
        blocks = [[*mixed, remix, *new.entries], self.publishing()]
        self.assert_both(0, None, self.answers_record(blocks, remixes=[reported]))

    def test_a_receipt_says_whether_its_local_answers_were_aborted(self):
        records = self.whole_record(), self.answers_record([self.mixing(), self.publishing()])
        for member, aborted in (10, True), (7, False):
            receipt = self.scratch / "receipt"
            receipt.write_bytes(first_receipt(records[0], member))
            for verifier in VERIFIERS:
                for record in records:
                    code, answer = verdict(verifier, record, "--receipt", receipt)
                    found = code, answer["receipt"]["mixed"], answer["receipt"]["local_aborted"]
                    self.assertEqual(found, (0, True, aborted), verifier)

    def test_a_round_whose_pool_cannot_be_filled_aborts_with_or_without_results_by_constituency(self):
        regions = [constituency(2, 1, min_inputs=3), constituency(2, assumed_known=1, min_inputs=2)]
        turnout = [
            {"electorate": 3, "inputs": 2, "late_inputs": 1, "short": True},
            {"electorate": 2, "inputs": 2, "late_inputs": 0, "short": False},
        ]
        result = {"constituencies": turnout, "changes": {"reissued": [0], "added": 1, "revoked": 0, "inputs": 1}}
        for more in {}, {"by_constituency": True}:
            p = Parties(4, form=form(constituencies=regions, **more), issuing=issuing(late_members=1))
            entries = [p.change(4, 0), p.submission(4, versions=[1]), *map(p.submission, [0, 2, 3])]
            for added, check in ([], None), ([p.submission(1)], "ending"):
                blocks = [p.opening(), (0, entries + added), (CUTOFF, [(0, abort())])]
                record = write_record(self.new_path(), blocks, p.text, inputs=4, **result)
                self.assert_both(3 if check else 0, check, record)


class Embargo(Regions):
    settings = {"times": times(reveal_ms=REVEAL)}

    def test_the_first_block_at_its_end_may_hold_outputs(self):
        self.assert_both(0, None, self.answers_record([self.mixing(), (REVEAL, self.publishing())]))
        self.assert_both(0, None, self.answers_record([(REVEAL, []), self.mixing() + self.publishing()]))

    def test_until_then_there_is_no_output_share_exposure_or_abort(self):
        name = self.round.input_name(self.questions[0].rows)
        shares = [Offer(2, share_task(0), name, [bytes([filler]) * 192]) for filler in (0, 1)]
        for entry in self.outputs()[0].stated(), shares[0].stated(), self.parties.expose(1, *shares), (3, abort()):
            self.assert_flaw(self.answers_record([self.mixing(), (REVEAL - 1, [entry])]), "entry", [entry[0]])


class StrictEmbargo(Regions):
    settings = {"times": times(reveal_ms=REVEAL), "strict_secrecy": True}

    def test_one_confirmation_covers_every_track_of_questions_and_waits_for_the_embargo(self):
        confirmations = [self.round.confirm(server, self.questions) for server in (1, 2, 3)]
        self.assert_both(0, None, self.answers_record([self.mixing(), (REVEAL, confirmations + self.publishing())]))
        for time, entries, server in [
            (REVEAL - 1, confirmations, 1),
            (REVEAL, self.publishing(), 0),
            (REVEAL, [self.round.confirm(2, self.questions[:2])], 2),
        ]:
            self.assert_flaw(self.answers_record([self.mixing(), (time, entries)]), "entry", [server])
