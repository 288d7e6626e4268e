"""Both verifiers on hand-made records, where two readers of the specification might part."""

import os
import subprocess

from parmix_verifier.group import G

from .forge import CUTOFF, abort, constituency, form, issuing, manifest_text, question, times, write_record
from .parties import Parties, deal_part
from .support import VERIFIERS, BothVerifiers

END = (CUTOFF, [(0, abort())])


def requests(servers, reason="no"):
    return [{"server": server, "reason": reason} for server in servers]


def bad_deals(servers):
    return [{"server": server, "evidence": {"lie": "bad-deal"}} for server in servers]


class Edges(BothVerifiers):
    def record(self, blocks=(END,), manifest=None, **result):
        return write_record(self.new_path(), blocks, manifest, **result)

    def test_a_manifest_has_one_form_and_its_limits(self):
        usual = manifest_text()
        for name, manifest, valid in [
            ("as made", usual, True),
            ("unescaped", usual.replace('"url": "', '"url": "\x7f\u2028\ufeff/\U0001f5f3\\u001f'), True),
            ("escaped slash", usual.replace("TITLE", "\\/"), False),
            ("lone surrogate", usual.replace("TITLE", "\\ud800"), False),
            ("upper case", usual.replace("ab" * 32, "AB" * 32), False),
            ("minus zero", usual.replace('"assumed_known": 0', '"assumed_known": -0'), False),
            ("a real", manifest_text(version=3.0), False),
            ("a boolean", manifest_text(members=True), False),
            ("form reordered", manifest_text(form=dict(reversed(form().items()))), False),
            ("one as an object", manifest_text(form=form(kind={"one": None})), False),
            ("largest question", manifest_text(form=form(1000, {"up_to": {"max": 1000}})), True),
            ("too many options", manifest_text(form=form(1001)), False),
            ("max above options", manifest_text(form=form(2, {"ranked": {"max": 3}})), False),
            ("widest", manifest_text(form=form(comment_bytes=1919)), True),
            ("too wide", manifest_text(form=form(comment_bytes=1920)), False),
            ("most batches", manifest_text(batches=512), True),
            ("too many batches", manifest_text(batches=513), False),
            ("too few unknown", manifest_text(assumed_known=1), False),
            ("too tolerant", manifest_text(tolerate=2), False),
            ("widest apart", manifest_text(form=form(comment_bytes=1889, comments="apart")), True),
            ("too wide apart", manifest_text(form=form(comment_bytes=1890, comments="apart")), False),
            ("comments neither way", manifest_text(form=form(comments="")), False),
            ("no comments apart", manifest_text(form=form(comments="apart")), False),
            (
                "no answers apart",
                manifest_text(form=form(comment_bytes=1, comments="apart") | {"questions": []}),
                False,
            ),
            ("seats in the kind", manifest_text(form=form(kind={"ranked": {"max": 1, "seats": 1}})), False),
            ("no issuer", manifest_text(issuing=issuing(0)), False),
            ("three issuers", manifest_text(issuing=issuing(3)), False),
            ("an issuer twice", manifest_text(issuing=issuing() | {"issuers": issuing()["issuers"] * 2}), False),
            ("a weak issuer", usual.replace(issuing()["issuers"][0]["key"], "01" + "00" * 31), False),
            ("most slots", manifest_text(issuing=issuing(late_members=2**32 - 2, reissues=2**32 - 1)), True),
            ("too many slots", manifest_text(issuing=issuing(late_members=2**32 - 1)), False),
            ("no members", manifest_text(members=0), True),
            ("tightest times", manifest_text(times=times(deal_by_ms=30, latest_cutoff_ms=CUTOFF)), True),
            ("a close at the opening", manifest_text(times=times(close_ms=30)), True),
            ("a close before the opening", manifest_text(times=times(close_ms=29)), False),
            ("the latest close", manifest_text(times=times(close_ms=CUTOFF - 1)), True),
            ("a close at the cutoff", manifest_text(times=times(close_ms=CUTOFF)), False),
            ("a close of 0", manifest_text(times=times(deal_by_ms=0, open_ms=0, close_ms=0)), False),
            ("no close", manifest_text(times=times(close_ms=None)), False),
            ("version 3", manifest_text(version=3, times=times(close_ms=None)), True),
            ("version 3 with a close", manifest_text(version=3), False),
            ("version 3 with a close of 0", manifest_text(version=3, times=times(close_ms=0)), False),
            ("latest before the cutoff", manifest_text(times=times(latest_cutoff_ms=CUTOFF - 1)), False),
            ("automatic extension", manifest_text(times=times(auto_extend_ms=CUTOFF)), True),
            ("automatic extension of 0", manifest_text(times=times(auto_extend_ms=0)), False),
            ("automatic extension too far", manifest_text(times=times(auto_extend_ms=CUTOFF + 1)), False),
            ("two hours", manifest_text(times=times(latest_cutoff_ms=2**40, auto_extend_ms=7_200_000)), True),
            ("over two hours", manifest_text(times=times(latest_cutoff_ms=2**40, auto_extend_ms=7_200_001)), False),
            ("latest too late", manifest_text(times=times(latest_cutoff_ms=2**52)), False),
            ("most tolerance", manifest_text(times=times(tolerance_ms=60_000)), True),
            ("too much tolerance", manifest_text(times=times(tolerance_ms=60_001)), False),
            ("the identity as a box key", usual.replace(G.hex(), "00" * 32), False),
            ("strictness as a number", manifest_text(strict_secrecy=0), False),
        ]:
            with self.subTest(name):
                self.assert_both(*((0, None) if valid else (3, "manifest")), self.record(manifest=manifest))

    def test_each_optional_field_has_one_form_and_its_limits(self):
        def asked(**more):
            return {"form": form() | {"questions": [question(**more)]}}

        def listed(*constituencies, **more):
            return {"form": form(constituencies=constituencies) | more}

        seat, one = {"decides": {"seats": 1}}, {"numerator": 1, "denominator": 1}
        motion = {"needs": "at_least", "share": one, "of": "roll"}
        local, apart = constituency(questions=[question()]), {"comments": "apart", "comment_bytes": 1}
        for name, changes, valid in [
            ("paper", {"issuing": issuing(paper=2**32 - 1)}, True),
            ("no paper, written out", {"issuing": issuing(paper=0)}, False),
            ("shortest embargo", {"times": times(auto_extend_ms=1, reveal_ms=CUTOFF + 1)}, True),
            ("longest embargo", {"times": times(reveal_ms=CUTOFF + 7_776_000_000)}, True),
            ("too long an embargo", {"times": times(reveal_ms=CUTOFF + 7_776_000_001)}, False),
            ("an embargo until the cutoff", {"times": times(reveal_ms=CUTOFF)}, False),
            ("an embargo of 0", {"times": times(reveal_ms=0)}, False),
            ("times reordered", {"times": times(reveal_ms=CUTOFF + 1, auto_extend_ms=1)}, False),
            ("a rule and a random order", asked(rule=seat, random_order=True), True),
            ("the two reordered", asked(random_order=True, rule=seat), False),
            ("no random order, written out", asked(random_order=False), False),
            ("a random order of 1", asked(random_order=1), False),
            ("a null rule", asked(rule=None), False),
            ("a null turnout", asked(rule=seat | {"least_turnout": None}), False),
            ("two turnouts", asked(rule=seat | {"least_turnout": {"members": 1, "share": one}}), False),
            ("a turnout above the roll", asked(rule=seat | {"least_turnout": {"members": 2**32 - 1}}), True),
            ("unanimity", asked(rule={"decides": {"motion": motion}}), True),
            ("a motion reordered", asked(rule={"decides": {"motion": dict(reversed(motion.items()))}}), False),
            ("a motion with seats", asked(rule={"decides": {"motion": motion, "seats": 1}}), False),
            ("no constituencies, written out", listed(), False),
            ("one constituency", listed(constituency(), by_constituency=True), True),
            ("counted together, written out", listed(constituency(), by_constituency=False), False),
            ("by no constituency", {"form": form(by_constituency=True)}, False),
            ("no local questions, written out", listed(constituency(questions=[])), False),
            ("a member too many", listed(constituency(), constituency()), False),
            ("members that overflow", listed(constituency(2), constituency(2**32 - 1)), False),
            ("a late member too many", listed(constituency(late_members=1)), False),
            ("too few unknown in one", listed(constituency(assumed_known=1)), False),
            ("a name of two lines", listed(constituency() | {"name": "\n"}), False),
            ("most constituencies", listed(constituency(), *[constituency(0)] * 999), True),
            ("too many constituencies", listed(constituency(), *[constituency(0)] * 1000), False),
            ("local questions alone", listed(local, questions=[]), True),
            ("local questions alone, apart", listed(local, questions=[], **apart), True),
            ("no question anywhere", listed(constituency(), questions=[]), False),
            ("an invalid local question", listed(constituency(questions=[question(1, rule=seat)])), False),
            ("widest with local questions", listed(local, comment_bytes=1889), True),
            ("too wide with local questions", listed(local, comment_bytes=1890), False),
        ]:
            with self.subTest(name):
                regions, result = changes.get("form", {}).get("constituencies"), {}
                if regions:
                    empty = {"inputs": 0, "late_inputs": 0, "short": True}
                    result["constituencies"] = [{"electorate": region["members"], **empty} for region in regions]
                record = self.record(manifest=manifest_text(**changes), **result)
                self.assert_both(*((0, None) if valid else (3, "manifest")), record)

    def test_wordings_are_plain_text_in_every_language(self):
        def worded(**fields):
            question = {"title": "", "description": "", "options": [""], "kind": "one"} | fields
            return {"form": form() | {"questions": [question]}}

        tags = [f"en-{number:02}" for number in range(33)]
        for name, changes, valid in [
            ("empty prose", {"description": "", "help": ""} | worded(), True),
            ("prose of two lines", {"help": "a\n\nb"} | worded(description="\n"), True),
            ("a carriage return", {"help": "a\r\nb"}, False),
            ("beside the forbidden ranges", {"title": "\t ~\xa0\u2027\u202f\u2065\u206a\ufeff"}, True),
            *((f"U+{ord(c):04X}", {"description": c}, False) for c in "\0\b\v\x1f\x7f\x9f\u2028\u202e\u2066\u2069"),
            ("a described option", worded(options=[{"title": "", "description": "\n"}]), True),
            ("an option with a title alone", worded(options=[{"title": ""}]), False),
            ("an option of two lines", worded(options=["\n"]), False),
            ("no languages", {"languages": []}, False),
            ("an empty translation", {"title": {}}, False),
            ("a translation with no languages", {"title": {"en": ""}}, False),
            ("one language", {"languages": ["en"], "title": {"en": ""}} | worded(options=[{"en": ""}]), True),
            ("a translation too many", {"languages": ["en"], "title": {"en": "", "fr": ""}}, False),
            ("a translation of two lines", {"languages": ["en", "fr"], "title": {"en": "", "fr": "\n"}}, False),
            ("tags that differ in case", {"languages": ["en-GB", "en-gb"]}, True),
            ("the longest tag", {"languages": ["abc" + "-12345678" * 3]}, True),
            ("a subtag too many", {"languages": ["ab" + "-12" * 4]}, False),
            ("a tag and a newline", {"languages": ["en\n"]}, False),
            ("most languages", {"languages": tags[:32]}, True),
            ("too many languages", {"languages": tags}, False),
        ]:
            with self.subTest(name):
                record = self.record(manifest=manifest_text(**changes))
                self.assert_both(*((0, None) if valid else (3, "manifest")), record)

    def test_changes_are_counted_by_whole_slots(self):
        p = Parties(2, issuing=issuing(2, late_members=2, reissues=1), min_inputs=9)
        added = [p.change(2, 0), p.change(2, 0, issuer=1)]
        for name, entries, inputs, (reissued, *counts) in [
            ("half an addition", added[:1], 0, ([0, 0], 0, 0, 0)),
            ("added and revoked", [*added, p.revocation(2, 1), p.revocation(2, 1, issuer=1)], 0, ([0, 0], 1, 1, 0)),
            ("a late reissue", [*added, p.change(2, 1), p.submission(2, versions=[2, 1])], 1, ([1, 0], 1, 0, 1)),
            ("the second half", [p.change(1, 0, issuer=1), p.submission(1, versions=[0, 1])], 1, ([0, 1], 0, 0, 1)),
            ("a key that is no point", [p.change(0, 0, action=b"\0" + b"\2" + bytes(31))], 0, ([1, 0], 0, 0, 0)),
        ]:
            with self.subTest(name):
                changes = dict(zip(["added", "revoked", "inputs"], counts, strict=True), reissued=reissued)
                record = self.record([p.opening(), (0, entries), END], p.text, inputs=inputs, changes=changes)
                self.assert_both(0, None, record)

    def test_each_issuer_has_marks_of_its_own_and_a_marked_member_stays_in_the_electorate(self):
        p = Parties(2, form=form(constituencies=[constituency(2)]), issuing=issuing(2, paper=1))
        entries = [p.revocation(0, 0), p.mark(0, 0, issuer=1), p.mark(1, 0)]
        result = {
            "constituencies": [{"electorate": 2, "inputs": 0, "late_inputs": 0, "short": True}],
            "changes": {"reissued": [0, 0], "added": 0, "revoked": 0, "inputs": 0, "on_paper": 2},
        }
        self.assert_both(0, None, self.record([(10, entries), END], p.text, **result))

    def test_an_extension_keeps_the_round_open_until_its_time(self):
        p, late = Parties(min_inputs=2), 2 * CUTOFF
        blocks = [p.opening(), (0, [p.extend(0, late, [1, 2, 3])]), (late - 1, [p.submission(0)]), (late, END[1])]
        extensions = [{"cutoff_ms": late, "servers": [1, 2, 3]}]
        self.assert_both(0, None, self.record(blocks, p.text, inputs=1, extensions=extensions))

    def test_a_false_proof_names_its_member_only_where_a_true_one_would_be_valid(self):
        p = Parties(issuing=issuing(reissues=1))
        (time, entries), false = p.opening(), p.submission(0, false_proof=True)
        for name, blocks, member in [
            ("its only fault", [(time, [*entries, false]), END], 0),
            ("before a block with a false entry", [(time, [*entries, false]), (0, [b""]), END], 0),
            ("before the key is announced", [(time, [*entries[:-1], false])], None),
            ("before the opening", [(time - 1, [*entries, false])], None),
            ("under a replaced key", [(time, [*entries, p.change(0, 0), false])], None),
            ("under a revoked key", [(time, [*entries, p.revocation(0, 0), false])], None),
            ("after the member's input", [(time, [*entries, p.submission(0), false])], None),
            ("after the seal", [(time, entries), (CUTOFF, [false])], None),
            ("after the ending", [(time, entries), (CUTOFF, [*END[1], false])], None),
        ]:
            with self.subTest(name):
                self.assert_flaw(self.record(blocks, p.text), "entry", member=member)

    def test_boards_at_the_edge_of_the_rules_are_valid(self):
        deals = [deal_part(server) for server in range(3)]
        for name, blocks, result in [
            ("time goes back", [(CUTOFF, []), (0, [(0, abort())])], {}),
            ("the end of time", [(2**64 - 1, [(0, abort())])], {}),
            ("longest reason", [(CUTOFF, [(0, abort(b"a" * 500))])], {"requests": requests([0], "a" * 500)}),
            ("a second request after the seal", [(0, [(0, abort(b"first"))]), END], {}),
            ("another statement ends it", [(0, [(0, abort())]), (CUTOFF, [deal_part(1)])], {"blamed": bad_deals([1])}),
            ("blamed servers speak", [(10, deals), END], {"blamed": bad_deals(range(3))}),
            (
                "a majority",
                [(0, [(server, abort()) for server in range(3)])],
                {"reason": "requested", "requests": requests(range(3))},
            ),
        ]:
            with self.subTest(name):
                self.assert_both(0, None, self.record(blocks, **result))

    def test_boards_over_the_edge_fail_their_check_and_name_their_signers(self):
        majority = [(server, abort()) for server in range(3)]
        for name, blocks, check, signers in [
            ("an empty entry", [(0, [b""]), END], "entry", []),
            ("a submission before any key", [(30, [bytes(197)]), END], "entry", []),
            ("a signed statement that does not decode", [(0, [(1, abort(b"\xff"))]), END], "entry", []),
            ("too long a reason", [(CUTOFF, [(0, abort(b"a" * 501))])], "entry", [0]),
            ("a second request before the seal", [(0, [(1, abort()), (1, abort(b"again"))]), END], "entry", [1]),
            ("an entry after the ending", [(CUTOFF, [(0, abort()), (1, abort())])], "entry", [1]),
            ("a change after the ending", [(0, [*majority, Parties().revocation(0, 0)])], "entry", []),
            ("a seal alone ends nothing", [(0, [(0, abort())]), (CUTOFF, [])], "ending", []),
            ("half is no majority", [(0, [(0, abort()), (1, abort())])], "ending", []),
            ("nonsense after the ending", [END, (CUTOFF, [b"?"])], "ending", []),
            ("too long an entry", [(0, [bytes(262_145)]), END], "board", []),
            ("too many entries", [(0, [b""] * 65_537), END], "board", []),
            ("too long a block", [(0, [bytes(262_141)] * 16), END], "board", []),
        ]:
            with self.subTest(name):
                self.assert_flaw(self.record(blocks), check, signers)

    def test_a_folder_holds_the_record_and_nothing_else(self):
        def moved_away(record, name):
            return (record / name).rename(record.parent / name)

        def replaced(name, make):
            return lambda record: make(record / name, moved_away(record, name))

        for name, change, check in [
            ("empty blobs", lambda record: (record / "blobs").mkdir(), None),
            ("blobs as a file", lambda record: (record / "blobs").touch(), "files"),
            ("a folder in blobs", lambda record: (record / "blobs" / "more").mkdir(parents=True), "files"),
            ("a hidden file", lambda record: (record / ".notes").touch(), "files"),
            ("a link", replaced("board.log", lambda path, original: path.symlink_to(original)), None),
            ("a folder for a file", replaced("roll.bin", lambda path, _: path.mkdir()), "files"),
            ("a pipe for a file", replaced("result.json", lambda path, _: os.mkfifo(path)), "files"),
        ]:
            with self.subTest(name):
                record = self.record()
                change(record)
                self.assert_both(3 if check else 0, check, record)

    def test_an_index_is_not_read_and_hides_no_other_file(self):
        own = ["tip.json", "signatures.json", "board.0", "ab" * 32]
        for stray in [None, "result.html", "board.", "AB" * 32]:
            with self.subTest(stray):
                record = self.record()
                (record / "index").mkdir()
                for name in filter(None, [*own, stray]):
                    (record / "index" / name).write_text("damaged")
                self.assert_both(3 if stray else 0, "files" if stray else None, record)

    def test_a_file_managers_litter_is_passed_over_and_hides_no_other_file(self):
        record = self.record()
        (record / ".DS_Store").touch()
        self.assert_both(0, None, record)
        (record / "notes.txt").touch()
        self.assert_both(3, "files", record)
