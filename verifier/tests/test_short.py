"""Both verifiers on hand-made short logs (2.3, 3.5, 4.1). Their rounds are aborted, so that no mix is needed."""

from parmix_verifier.board import SHORT_MAGIC, WHOLE_MAGIC
from parmix_verifier.hashing import chain

from .forge import CUTOFF, abort, form, issuing, write_record
from .making import encrypt
from .parties import Parties
from .support import BothVerifiers

NO_POINT = b"\xff" * 32


class ShortLogs(BothVerifiers):
    issuers = 1

    def setUp(self):
        asked = form(comment_bytes=40, comments="apart")
        self.parties = Parties(form=asked, issuing=issuing(self.issuers), min_inputs=2)

    def submission(self, edit=lambda ciphertext: ciphertext):
        """`C_0`, an answer's point and two of a comment, edited before they are proved and signed."""
        p = self.parties
        encryption = encrypt(p.round, p.encryption, 0, bytes(32), bytes(90), edit)
        return p.signed(0, encryption, [0] * self.issuers)

    def record(self, submission, p=None):
        blocks = [self.parties.opening(), (0, [submission]), (CUTOFF, [(0, abort())])]
        return write_record(self.new_path(), blocks, self.parties.text, p, inputs=1)

    def test_an_aborted_round_has_both_records(self):
        for p in None, 2:
            self.assert_both(0, None, self.record(self.submission(), p))

    def test_no_other_cut_is_taken_although_it_has_the_same_root(self):
        for p in 1, 3, 4:
            self.assert_flaw(self.record(self.submission(), p), "board")

    def test_neither_kind_of_log_passes_for_the_other(self):
        for p, magic in (None, SHORT_MAGIC), (2, WHOLE_MAGIC):
            log = self.record(self.submission(), p) / "board.log"
            log.write_bytes(magic + log.read_bytes()[len(magic) :])
            self.assert_flaw(log.parent, "board")

    def test_a_round_with_comments_together_has_no_short_log(self):
        self.assert_flaw(write_record(self.new_path(), [(CUTOFF, [(0, abort())])], p=2), "board")

    def test_a_link_hides_what_is_wrong_with_a_comment_and_nothing_else(self):
        for name, edit, member, short_is_right in [
            ("an answer that is no point", lambda c: c[:32] + NO_POINT + c[64:], 0, False),
            ("a comment that is no point", lambda c: c[:96] + NO_POINT, 0, True),
            ("a comment of a point more", lambda c: c + c[:32], None, True),
            ("no comment", lambda c: c[:64], None, True),
            ("a link in a whole block", lambda c: c[:64] + chain(c[64:]), None, True),
        ]:
            with self.subTest(name):
                submission = self.submission(edit)
                self.assert_flaw(self.record(submission), "entry", member=member)
                if short_is_right:
                    self.assert_both(0, None, self.record(submission, 2))
                else:
                    self.assert_flaw(self.record(submission, 2), "entry", member=member)

    def test_a_link_is_signed(self):
        submission = self.submission()
        self.assert_flaw(self.record(submission[:101] + bytes(32) + submission[133:], 2), "entry")


class TwoIssuers(ShortLogs):
    issuers = 2
    test_a_round_with_comments_together_has_no_short_log = None
