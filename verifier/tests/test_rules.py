"""Both verifiers on the rules of the state machine (3.9) that no record of the corpus breaks.

Each case is a board whose entries both accept, and one more entry that both must refuse.
"""

from parmix_verifier.group import G
from parmix_verifier.hashing import tagged
from parmix_verifier.shuffle import proof_length

from .forge import CUTOFF, abort, form, issuing, last_name, write_record
from .parties import DEALERS, Offer, Parties, deal_part, shuffle_task
from .support import BothVerifiers

FULL = bytes(250_000)
# The first block that may hold a change.
PAST_DEAL_BY = (10, [])


class Rules(BothVerifiers):
    def assert_only_the_last_is_refused(self, parties, cases):
        """The hand-made `result.json` is not this round's, so a board with no flaw gets as far as `result`."""
        ending, valid = (0, [(server, abort()) for server in range(3)]), []
        for name, blocks, last, *before in cases:
            with self.subTest(name):
                if blocks not in valid:
                    record = write_record(self.new_path(), [*blocks, ending], parties.text)
                    self.assert_both(3, before[0] if before else "result", record)
                    valid.append(blocks)
                record = write_record(self.new_path(), [*blocks, (0, [last]), ending], parties.text)
                self.assert_flaw(record, "entry", [] if type(last) is bytes else [last[0]])

    def assert_only_the_last_change_is_refused(self, parties, cases):
        self.assert_only_the_last_is_refused(
            parties, [(name, [PAST_DEAL_BY, *blocks], *rest) for name, blocks, *rest in cases]
        )

    def test_each_rule_before_the_seal_refuses_its_entry(self):
        p = Parties()
        deals, key, submission = [p.deal(server) for server in range(4)], p.key, p.submission(0)
        keyed = [(30, deals[:3])]
        announced = [*keyed, (0, [key(0)])]
        extended = [(0, [p.extend(0, CUTOFF + 2, [1, 2, 3])])]
        cases = [
            ("a late deal", keyed, deals[3]),
            ("a deal after a bad one", [(0, [deal_part(0)])], deals[0]),
            ("a part after a whole deal", [(0, deals[:1])], deal_part(0, number=1)),
            ("a key with a bad deal", [(30, [deals[0], deal_part(1), deals[2]])], key(0)),
            ("a key a moment before the deadline", [(9, deals[:3])], key(0)),
            ("a key of T valid deals", [(30, [p.deal(0, 3), *map(deal_part, [1, 2, 3])])], key(0)),
            ("a second key", announced, key(1)),
            ("a submission before the key is announced", keyed, submission),
            ("a submission a moment before the opening", [(29, [*deals[:3], key(0)])], submission),
            ("a submission with a byte more", announced, submission + b"\0"),
            ("an extension by half", [], p.extend(0, CUTOFF + 1, [0, 1])),
            ("an extension out of order", [], p.extend(0, CUTOFF + 1, [0, 2, 1])),
            ("an extension that shortens another", extended, p.extend(0, CUTOFF + 1, [0, 1, 2])),
            ("a confirmation with no coin", announced, (0, b"\x07" + bytes(32))),
        ]
        self.assert_only_the_last_is_refused(p, cases)

    def test_deals_whose_key_is_the_identity_give_none_until_another_comes(self):
        p = Parties()
        cancelled = [(30, [p.deal(0, 1), p.deal(1, 1), p.deal(2, -2)])]
        rescued = [*cancelled, (0, [p.deal(3, len(DEALERS)), p.key(0)])]
        cases = [("the identity", cancelled, (0, p.key(0)[1][:-32] + bytes(32))), ("a second key", rescued, p.key(1))]
        self.assert_only_the_last_is_refused(p, cases)

    def test_only_a_full_part_of_a_longer_deal_is_followed_by_another(self):
        two = [(0, [deal_part(0, FULL), deal_part(0, FULL, 1)])]
        cases = [
            ("after a short part", [(0, [deal_part(0, FULL[1:])])], deal_part(0, FULL, 1)),
            ("after a long part", [(0, [deal_part(0, FULL + b"\0")])], deal_part(0, FULL, 1)),
            ("a part again", two, deal_part(0, FULL, 1)),
            ("past the deal's length", [*two, (0, [deal_part(0, FULL, 2)])], deal_part(0, FULL, 3)),
        ]
        self.assert_only_the_last_is_refused(Parties(form=form(comment_bytes=1919)), cases)

    def test_each_rule_about_changes_refuses_its_entry(self):
        p = Parties(issuing=issuing(2, late_members=1, reissues=200))
        at_the_last_version = [(0, [p.change(0, version) for version in range(127)])]
        half_voted = [p.opening(), (0, [p.revocation(0, 0, issuer=1), p.submission(0, versions=[0, 0])])]
        cases = [
            ("version 128", at_the_last_version, p.change(0, 127)),
            ("an unknown action", [], p.change(0, 0, action=b"\x05")),
            ("a mark with no paper", [], p.mark(0, 0)),
            ("a second revocation", [(0, [p.revocation(0, 0)])], p.revocation(0, 0)),
            ("the other revocation after the ballot", half_voted, p.revocation(0, 0)),
            ("a second version of 128", half_voted[:1], p.submission(0, versions=[0, 128])),
            ("one signature of two", half_voted[:1], p.submission(0)),
        ]
        self.assert_only_the_last_change_is_refused(p, cases)
        self.assert_only_the_last_is_refused(p, [("a change before deal_by_ms", [(9, [])], p.change(0, 0))])

    def test_each_issuer_may_revoke_its_reissues_or_a_tenth_of_the_members(self):
        for members, reissues, allowance in [(11, 0, 2), (10, 0, 1), (11, 3, 3)]:
            p = Parties(members, issuing=issuing(2, reissues=reissues))
            allowed = [p.revocation(member, 0, issuer) for member in range(allowance) for issuer in (0, 1)]
            case = f"{members} members, {reissues} reissues", [(0, allowed)], p.revocation(allowance, 0)
            self.assert_only_the_last_change_is_refused(p, [case])

    def test_each_rule_about_marks_refuses_its_entry(self):
        p = Parties(3, issuing=issuing(2, late_members=1, reissues=1, paper=2))
        marked = [p.opening(), (0, [p.mark(0, 0)])]
        half_added = [(0, [p.change(3, 0)])]
        late = p.submission(3, versions=[1, 1])
        cases = [
            ("a ballot after a mark", marked, p.submission(0, versions=[0, 0])),
            ("a second mark", marked, p.mark(0, 0, issuer=1)),
            ("a revocation after a mark", marked, p.revocation(0, 0, issuer=1)),
            ("a reissued ballot after a mark", [*marked, (0, [p.change(0, 0, 1)])], p.submission(0, versions=[0, 1])),
            ("a mark after a ballot", [p.opening(), (0, [p.submission(0, versions=[0, 0])])], p.mark(0, 0)),
            ("a mark of a revoked half", [(0, [p.revocation(0, 0)])], p.mark(0, 0)),
            ("a mark of a replaced version", [(0, [p.change(0, 0)])], p.mark(0, 0)),
            ("a mark too many", [(0, [p.mark(0, 0), p.mark(1, 0)])], p.mark(2, 0)),
            ("a mark of half a late slot", half_added, p.mark(3, 1)),
            ("a ballot of a marked late slot", [*marked, *half_added, (0, [p.change(3, 0, 1), p.mark(3, 1, 1)])], late),
            ("the mark of version 3", [], p.change(0, 0, action=b"\x02")),
        ]
        self.assert_only_the_last_change_is_refused(p, cases)

    def test_a_late_member_is_reissued_only_within_the_limit(self):
        p = Parties(issuing=issuing(late_members=1, reissues=1))
        blocks = [(0, [p.change(0, 0), p.change(1, 0)])]
        self.assert_only_the_last_change_is_refused(p, [("after the one reissue", blocks, p.change(1, 1))])

    def test_each_rule_after_the_seal_refuses_its_entry(self):
        p = Parties()
        voted = [p.opening(), (0, [p.submission(0)])]
        seal = last_name(write_record(self.new_path(), voted))
        sealed = [*voted, (CUTOFF, [p.coin_share(0, seal)])]
        mixing = [*sealed, (0, [p.coin_share(1, seal)])]

        def shuffle(author, claim=b"", batch=0):
            blobs = [bytes(64), bytes(proof_length(1, 1, 5))]
            return Offer(author, shuffle_task(batch, 0), tagged("parmix v3 input", p.coin(seal)), blobs, claim)

        def then(blocks, entry):
            return [*blocks, (0, [entry])]

        true, misshapen = shuffle(0), shuffle(0, claim=G)
        offered = then(mixing, true.stated())
        cases = [
            ("a coin share before the seal", voted, p.coin_share(0, seal)),
            ("a second coin share", sealed, p.coin_share(0, seal)),
            ("a coin share after the coin", mixing, p.coin_share(2, seal)),
            ("the same offer again", offered, true.stated()),
            ("an offer for no batch", mixing, shuffle(0, batch=1).stated()),
            ("an offer of another input", mixing, Offer(0, true.task, bytes(32), true.blobs).stated()),
            ("a second offer of another input", offered, Offer(0, true.task, bytes(32), []).stated()),
            ("a vouch for another offer", offered, misshapen.vouch(1)),
            ("a vouch for a misshapen offer", then(mixing, misshapen.stated()), misshapen.vouch(1)),
            ("an endorsed shuffle", offered, true.vouch(1, G)),
            ("a vouch for a blamed author", then(offered, misshapen.stated()), true.vouch(1)),
            ("a vouch by a blamed server", then(offered, shuffle(1, claim=G).stated()), true.vouch(1)),
            ("a vouch by an accuser", then(offered, true.accuse(1)), true.vouch(1)),
            ("an accusation after acceptance", then(offered, true.vouch(1)), true.accuse(2)),
            ("an exposure with no coin", sealed, p.expose(1, true, misshapen)),
            ("an exposure of two tasks", mixing, p.expose(1, true, shuffle(0, batch=1))),
            ("an exposure of no server", mixing, p.expose(1, shuffle(4), shuffle(4, claim=G))),
            ("a second exposure", then(mixing, p.expose(1, true, misshapen)), p.expose(2, true, misshapen)),
        ]
        self.assert_only_the_last_is_refused(p, cases)
