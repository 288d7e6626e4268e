"""Every file of `vectors/`, as its README says to check it."""

import json
import unittest
from dataclasses import replace
from functools import cache
from itertools import combinations
from types import SimpleNamespace

from parmix_verifier import board, decryption, early, entries, group, keygen, logarithms, result, shuffle, signatures
from parmix_verifier.anonymity import anonymity
from parmix_verifier.ballots import RoundForm
from parmix_verifier.deal import REPETITIONS, Setup
from parmix_verifier.encoding import Reader, integer, pieces, u32
from parmix_verifier.errors import Refused, refusal
from parmix_verifier.group import G, mul
from parmix_verifier.hashing import Stream, Transcript, chain, digest, tagged
from parmix_verifier.layout import Layout, permutation
from parmix_verifier.manifest import Manifest
from parmix_verifier.packing import unpack
from parmix_verifier.permutation_argument import H, generator
from parmix_verifier.register import check_register, check_series
from parmix_verifier.roll import Roll
from parmix_verifier.rules import Rule
from parmix_verifier.tally import tally_blob
from parmix_verifier.tracks import Turnout, pool_of, tracks_of
from parmix_verifier.weighting import Weighting
from parmix_verifier.winners import winners

from .forge import form, issuing, manifest_text
from .making import as_point, deal, encrypt, pack, sign, signed_message
from .support import ROOT, vectors

x = bytes.fromhex


def scalar(text):
    return integer(x(text))


def setup_of(v):
    return Setup(x(v["round"]), v["tolerate"], v["width"], tuple(map(x, v["box_keys"])))


@cache
def generated_keys():
    v = vectors("keygen")
    setup = setup_of(v)
    return setup, keygen.keys_of(setup, [setup.commitments(case["dealer"], x(case["bytes"])) for case in v["deals"]])


def decoded(every_columns, plaintext):
    return [columns.form.decode(plaintext[30 * columns.start : 30 * columns.stop]) for columns in every_columns]


def columns_of(whole, constituency=0):
    return [columns for columns in (whole.common, whole.local.get(constituency), whole.comments) if columns]


def encryption_failure(round_id, key, member, data):
    if len(data) != len(key) + 96:
        return "length"
    return logarithms.encryption_failure(round_id, key, member, data[:-64], chain(data[:-64]), data[-64:])


FIELDS = """name members late_members assumed_known min_inputs questions comment_bytes comments constituencies
    by_constituency title category seats options kind rule max decides least_turnout method reserved motion needs share of
    numerator denominator up_to ranked""".split()


def in_order(value):
    """The vectors sort the fields of a form, and a manifest does not."""
    if type(value) is dict:
        return {field: in_order(value[field]) for field in sorted(value, key=FIELDS.index)}
    return list(map(in_order, value)) if type(value) is list else value


def described(track, coin):
    return {
        "track": track.kind,
        "constituencies": track.constituencies,
        "inputs": track.layout.inputs,
        "assumed_known": track.layout.assumed_known,
        "batches": track.layout.batches,
        "first_batch": track.first_batch,
        "tag": track.tag(0).hex(),
        "first_assigned": list(track.layout.assignment(coin, track.tag(0))[0][:3]),
    }


def any_three(values):
    assert len(values) >= 3
    return map(dict, combinations(values.items(), 3))


class Vectors(unittest.TestCase):
    def judge(self, case, check, *arguments):
        """Holds `check` to the case's verdict, and gives what it returns."""
        try:
            value, why = check(*arguments), None
        except Refused as refused:
            value, why = None, refused
        self.assertEqual(why is None, case["valid"], f"{case.get('name') or case.get('about')}: {why}")
        return value

    def test_every_file_has_a_test(self):
        for path in (ROOT / "vectors").glob("*.json"):
            # Winners are not in the record (4.2), and neither are links or how a client picks a vote and sends a ballot.
            is_exempt = path.stem in ("stv", "links", "delivery", "agendas")
            self.assertTrue(is_exempt or hasattr(self, f"test_{path.stem}".replace("-", "_")), path)

    def test_registers(self):
        """A round's record has no whole block, no handover, and no act but a close."""
        v = vectors("registers")
        manifest = Manifest(v["manifest"].encode())
        self.assertEqual((manifest.round.hex(), manifest.register.hex()), (v["round"], v["register"]))
        check_register(manifest, v["register_file"].encode())
        check_series(manifest, v["series_file"].encode())
        self.assertEqual(entries.read_opening(entries.receipted(manifest, x(v["opening_receipt"]))), 1)
        taken = [act[:4] for act in v["acts"] if not refusal(entries.read_close, manifest, x(act))]
        self.assertEqual(taken, ["0708"])

    def test_lines(self):
        """A round's record has no lineage, so only its signatures are checked here."""
        v = vectors("lines")
        for case in v["cases"]:
            why = refusal(check_register, Manifest(case["manifest"].encode()), case["register_file"].encode())
            self.assertEqual(not why, case["valid"], case["name"])
        (entry,) = (entry for entry in json.loads(v["lineage"]) if "previous" in entry["register"])
        named = {"digest": digest(x(v["list"])).hex(), "bytes": len(x(v["list"]))}
        self.assertEqual(entry["register"]["previous"]["changes"], named)
        self.assertEqual(len(entry["endorsements"]), 9)
        for one in entry["endorsements"]:
            role = bytes([["issuer", "successor", "predecessor"].index(one["role"])])
            signed = tagged("parmix v5 endorsement", role + x(v["successor"]))
            self.assertTrue(signatures.is_valid(x(one["key"]), signed, x(one["signature"])))

    def test_encoding(self):
        v = vectors("encoding")
        for case in v["points"]:
            self.assertEqual(group.is_point(x(case["bytes"])), case["valid"], case["name"])
        for case in v["pieces"]:
            self.assertEqual(as_point(x(case["piece"])), x(case["point"]))
            self.assertEqual(group.carried(x(case["point"])), x(case["piece"]))
        case = v["stream"]
        stream = Stream(case["tag"], x(case["input"]))
        self.assertEqual(digest(x(case["input"])), x(case["hash"]))
        self.assertEqual(stream.read(128), x(case["xof"]))
        self.assertEqual(stream.scalars(2), [scalar(s) for s in case["scalars"]])
        self.assertEqual(stream.weights(2), [scalar(weight) for weight in case["weights"]])
        self.assertEqual(stream.point(), x(case["point"]))
        self.assertEqual([generator(i).hex() for i in range(len(v["generators"]))], v["generators"])
        self.assertEqual(H, x(v["blinding_generator"]))

    def test_signatures(self):
        v = vectors("signatures")
        for case in v["signing"]:
            self.assertEqual(sign(x(case["seed"]), x(case["message"])), (x(case["key"]), x(case["signature"])))
        for case in v["cases"]:
            signed = x(case["key"]), x(case["message"]), x(case["signature"])
            self.assertEqual(signatures.is_valid(*signed), case["valid"], case["name"])
            self.assertEqual(signatures.is_valid_by_zip215(*signed), case["valid"], case["name"])
            self.assertEqual(signatures.is_strong(x(case["key"])), case["strong"], case["name"])

    def test_submissions(self):
        for v in vectors("submissions"):
            context = x(v["round"]), x(v["key"]), v["member"]
            for case in v["valid"]:
                self.assertEqual(encrypt(*context, x(case["seed"]), x(case["plaintext"])), x(case["bytes"]))
                self.assertIsNone(encryption_failure(*context, x(case["bytes"])))
                self.assertEqual(mul(scalar(case["r"]), G), x(case["bytes"])[:32])
            for case in v["invalid"]:
                self.assertEqual(encryption_failure(*context, x(case["bytes"])), case["error"], case["name"])
            for column, case in enumerate(v["not_least"]):
                self.assertIsNone(encryption_failure(*context, x(case["bytes"])))
                masks = [mul(scalar(case["r"]), y) for y in pieces(x(v["key"]), 32)]
                message = map(group.sub, pieces(x(case["bytes"]), 32)[1:], masks)
                self.assertEqual([j for j, point in enumerate(message) if not group.is_least(point)], [column])

    def test_keygen(self):
        v, (_, keys) = vectors("keygen"), generated_keys()
        self.assertEqual(keys.encryption, x(v["key"]))
        self.assertEqual([b"".join(of_server).hex() for of_server in keys.verification], v["verification_keys"])
        for case in v["doubtful"]["deals"]:
            self.judge(case, setup_of(v["doubtful"]).commitments, case["dealer"], x(case["bytes"]))

    def test_making_a_deal(self):
        v, (setup, _) = vectors("keygen"), generated_keys()
        dealer, expected = v["deals"][0]["dealer"], x(v["deals"][0]["bytes"])
        secret = x(v["round_secrets"][dealer])
        self.assertEqual(mul(Stream("parmix v3 box key", secret).scalar(), G), setup.box_keys[dealer])
        p = Transcript("parmix v3 deal", setup.prefix(dealer)).private(secret)
        coefficients = p.draw(b"a").scalars(setup.coefficients)
        self.assertEqual(deal(setup, dealer, coefficients, pieces(p.draw(b"s").read(32 * REPETITIONS), 32)), expected)

    def test_coin(self):
        v, (_, keys), values = vectors("coin"), generated_keys(), {}
        for case in v["shares"]:
            if value := self.judge(case, keygen.coin_share, keys, x(v["seal"]), case["server"], x(case["bytes"])):
                values[case["server"]] = value
        for three in any_three(values):
            self.assertEqual(keygen.coin(keys, x(v["seal"]), three), x(v["coin"]))

    def test_permutations(self):
        v = vectors("permutations")
        for case in v["short"]:
            self.assertEqual(list(permutation(x(case["seed"]), case["n"])), case["order"])
        order = permutation(x(v["long"]["seed"]), v["long"]["n"])
        self.assertEqual(digest(b"".join(map(u32, order))), x(v["long"]["hash"]))

    def test_shuffles(self):
        failures = self.failed_equations(vectors("shuffles"))
        self.assertEqual(failures, {argument + number for argument in "ZPM" for number in "123"})

    def test_shuffles_5(self):
        failures = self.failed_equations(vectors("shuffles-5"))
        self.assertEqual(failures, {"R", "E"} | {argument + number for argument in "ZP" for number in "123"})

    def failed_equations(self, cases):
        failures = set()
        for case in cases:
            keys = keygen.Keys(x(case["round"]), x(case["key"]), [], case.get("version", 3))
            before, after, proof = (x(case[name]) for name in ("input", "output", "proof"))
            statement = keys, case["batch"], case["step"], case["server"], before, after
            self.judge(case, shuffle.check_shuffle, *statement, proof)
            if case["name"].startswith("fails only "):
                equation = case["name"].split(":")[0].split()[-1]
                self.assertEqual(refusal(shuffle.check_shuffle, *statement, proof), f"equation {equation} fails")
                failures.add(equation.split("(")[0])
            if given := case.get("challenges"):
                q = shuffle.read_proof(*statement, proof)
                self.assertEqual(q.e, [scalar(e) for e in given["e"]])
                self.assertEqual(q.challenges(), [scalar(c) for c in given["others"]])
        return failures

    def test_a_wide_shuffle_holds_only_unchanged_and_in_its_own_version(self):
        (case,) = (case for case in vectors("shuffles") if case.get("version") == 4)
        before, after, proof = (x(case[name]) for name in ("input", "output", "proof"))

        def refused(after, proof, version=4):
            keys = keygen.Keys(x(case["round"]), x(case["key"]), [], version)
            return refusal(shuffle.check_shuffle, keys, case["batch"], case["step"], case["server"], before, after, proof)

        def swapped(data, word):
            at = 32 * word % len(data)
            return data[:at] + data[at + 32 : at + 64] + data[at : at + 32] + data[at + 64 :]

        self.assertEqual(refused(after, proof, 3), "the proof has the wrong length")
        for word in (0, -2):
            self.assertRegex(refused(swapped(after, word), proof), "equation")
        # The responses are the last 115 words, and each of the three diagonals has 17 before them.
        for word in (-2, -10, -100, -120, -140, -160):
            self.assertRegex(refused(after, swapped(proof, word)), "equation M")

    def test_shares_5(self):
        self.check_shares(vectors("shares-5"), replace(generated_keys()[1], version=5))

    def check_shares(self, v, keys):
        shares, batch, ciphertexts, w = {}, v["batch"], x(v["ciphertexts"]), keys.width
        for case in v["shares"]:
            self.judge(case, decryption.check_share, keys, batch, ciphertexts, case["server"], x(case["bytes"]))
            if case["valid"]:
                scale, values = decryption.share_scale(keys, case["server"]), x(case["bytes"])[: -96 * w]
                shares[case["server"]] = [mul(scale, D) for D in pieces(values, 32)]
        masked = [point for row in pieces(ciphertexts, 32 * (w + 1)) for point in pieces(row[32:], 32)]
        for three in any_three(shares):
            masks = [keygen.interpolate({s: share[i] for s, share in three.items()}) for i in range(len(masked))]
            self.assertEqual(b"".join(map(group.sub, masked, masks)), x(v["plaintexts"]))

    def test_decryption(self):
        v, (_, keys) = vectors("decryption"), generated_keys()
        batch, ciphertexts = v["batch"], x(v["ciphertexts"])
        self.check_shares(v, keys)
        for case in v["claims"]:
            claim, values = decryption.claim_of(keys, batch, ciphertexts, x(case["plaintexts"])), {}
            self.assertEqual(claim, x(case["claim"]))
            for one in case["endorsements"]:
                if D := self.judge(one, decryption.endorsed, keys, batch, claim, one["server"], x(one["bytes"])):
                    values[one["server"]] = D
            for three in any_three(values):
                self.assertEqual(decryption.holds(claim, three), case["holds"])

    def test_board(self):
        v = vectors("board")
        committee = board.Committee(x(v["round"]), [x(key) for key in v["keys"]])
        self.assertEqual(committee.genesis, x(v["genesis"]))
        for case in v["blocks"]:
            if block := self.judge(case, board.Block, x(case["block"]), 0, len(x(case["block"]))):
                self.assertEqual(block.header.name, x(case["name"]))
        for case in v["inclusions"]:
            self.judge(case, board.check_inclusion, committee, x(case["entry"]), x(case["inclusion"]))
        reader = Reader(x(v["inclusions"][0]["inclusion"]))
        header, _index, _path = board.Header(reader), reader.u32(), reader.list(reader.digest)
        last = [header, *reader.list(lambda: board.Header(reader))][-1]
        self.assertEqual(committee.message(reader.u64(), reader.u64(), last.name), x(v["message"]))

    def assert_encodes(self, whole, case):
        ballot, plaintext = case["ballot"], x(case["plaintext"])
        common, local = ([tuple(answer) for answer in ballot.get(field, [])] for field in ("choices", "local"))
        by_kind = {
            "ballots": (common, ballot["comment"]),
            "answers": (common, ""),
            "local": (local, ""),
            "comments": ([], ballot["comment"]),
        }
        every_columns, encoded = columns_of(whole, case.get("constituency", 0)), bytearray(b"\xff" * 30 * whole.width)
        for columns in every_columns:
            encoded[30 * columns.start : 30 * columns.stop] = columns.form.encode(*by_kind[columns.kind])
        self.assertEqual(encoded, plaintext)
        self.assertEqual(decoded(every_columns, plaintext), [by_kind[columns.kind] for columns in every_columns])

    def test_ballots(self):
        for v in vectors("ballots"):
            whole = RoundForm(v["form"])
            self.assertEqual(whole.width, v["width"])
            for case in v["valid"]:
                self.assert_encodes(whole, case)
            for case in v["spoiled"]:
                self.assertIn(None, decoded(columns_of(whole), x(case["plaintext"])), case["name"])

    def test_local_ballots(self):
        for v in vectors("local-ballots"):
            manifest = Manifest(v["manifest"].encode())
            self.assertEqual(manifest.form.width, v["width"])
            for case in v["valid"]:
                self.assertEqual(manifest.constituencies.number_of(case["member"]), case["constituency"])
                self.assert_encodes(manifest.form, case)

    def test_round(self):
        v = vectors("round")
        manifest, key, submission = Manifest(v["manifest"].encode()), x(v["key"]), x(v["submission"])
        self.assertEqual(manifest.round, x(v["round"]))
        roll = Roll(manifest, x(v["roll"]))
        announcement = entries.read_statement(manifest, entries.receipted(manifest, x(v["key_receipt"])))
        self.assertEqual((announcement.kind, announcement.fields), ("Key", [key]))

        plaintext = manifest.form.common.form.encode(v["ballot"]["choices"], v["ballot"]["comment"])
        encryption = encrypt(manifest.round, key, v["member"], x(v["encryption_seed"]), plaintext)
        unsigned = b"\x00" + u32(v["member"]) + encryption
        _, signature = sign(x(v["signing_seed"]), signed_message(manifest.round, unsigned, 1))
        self.assertEqual(unsigned + signature, submission)
        self.assertIsNone(entries.submission_failure(manifest, roll, key, submission))
        self.assertEqual(entries.receipted(manifest, x(v["receipt"])), submission)

        reasons = "malformed not-on-roll bad-signature bad-point bad-proof already-submitted repeated closed".split()
        for case in v["refusals"]:
            body = x(case["body"]["submission"]) + bytes([reasons.index(case["body"]["reason"])])
            entries.check_signed(manifest, "parmix v3 refusal", case["server"], body, x(case["signature"]))
        case = v["give_up"]
        text = case["body"]["reason"].encode()
        body = u32(len(text)) + text + case["body"]["time_ms"].to_bytes(8, "little")
        entries.check_signed(manifest, "parmix v3 give up", case["server"], body, x(case["signature"]))
        case = v["result_signature"]
        name = case["body"]
        body = bytes([name["answers"]]) + u32(name["remixes"]) + x(name["digest"]) + name["len"].to_bytes(8, "little")
        entries.check_signed(manifest, "parmix v4 result", case["server"], body, x(case["signature"]))
        for case in v["statements"]:
            statement = entries.read_statement(manifest, x(case["entry"]))
            self.assertEqual((statement.server, statement.kind), (case["server"], case["name"].split()[0]))

    def test_tally(self):
        v = vectors("round")
        plaintexts = x(v["plaintexts"])
        self.assertEqual(tally_blob(Manifest(v["manifest"].encode()).form.common.form, plaintexts), x(v["tally"]))
        self.assertEqual(pack(plaintexts), x(v["packed"]))
        self.assertEqual(unpack(x(v["packed"]), len(plaintexts) // 32), plaintexts)

    def test_changes(self):
        v = vectors("changes")
        manifest, submission = Manifest(v["manifest"].encode()), x(v["submission"])
        self.assertEqual(manifest.round, x(v["round"]))
        roll = Roll(manifest, x(v["roll"]))
        self.assertEqual(entries.read_change(manifest, x(v["revocation"])).action, "revoke")
        self.assertEqual(entries.read_change(manifest, x(v["addition"]))[5:8], (b"\x07".ljust(16, b"\0"), 0, None))
        self.assertEqual(entries.read_change(manifest, x(v["move"]))[5:8], (b"\x07".ljust(16, b"\0"), 1, 15))
        self.assertEqual(entries.read_change(manifest, x(v["return"]))[5:8], (b"\x08".ljust(16, b"\0"), 0, None))
        self.assertEqual(entries.read_change(manifest, x(v["mark"])).action, "mark")
        self.assertEqual(entries.submission_failure(manifest, roll, x(v["key"]), submission), "early")
        roll.apply(entries.read_change(manifest, x(v["reissue"])))
        self.assertIsNone(entries.submission_failure(manifest, roll, x(v["key"]), submission))
        self.assertEqual(entries.member_of(submission), v["member"])
        self.assertEqual(entries.versions_of(manifest, submission), v["versions"])
        message = signed_message(manifest.round, submission[:-128], 2)
        self.assertEqual(b"".join(sign(x(seed), message)[1] for seed in v["signing_seeds"]), submission[-128:])

    def test_presence(self):
        """A presence is in no record, so this holds only the vectors against the specification."""
        for v in vectors("presence"):
            for state, name in enumerate(["here", "left"]):
                head = u32(v["member"]) + v["at_ms"].to_bytes(8, "little") + bytes([state]) + bytes(len(v["keys"]))
                presence, message = x(v[name]), tagged("parmix v5 presence", x(v["round"]) + head)
                self.assertEqual(presence[: len(head)], head)
                for key, signature in zip(v["keys"], pieces(presence[len(head) :], 64), strict=True):
                    self.assertTrue(signatures.is_valid(x(key), message, signature))

    def test_batches(self):
        for v in vectors("batches"):
            layout = Layout(v["inputs"], v["assumed_known"], v["min_cell"], v["batches"])
            every = range(layout.batches)
            self.assertEqual([[layout.dealt(i, j) for j in every] for i in every], v["dealt"])
            assigned = layout.assignment(x(v["coin"]), bytes(7))
            self.assertEqual([list(rows[:5]) for rows in assigned], v["first_assigned"])
            result.check_agrees(v["anonymity"], anonymity(layout, x(v["coin"]), bytes(7), 0))

    def test_early(self):
        for v in vectors("early"):
            manifest = SimpleNamespace(**v, members=v["slots"], late_members=0, one_batch_rows=0)
            plan = early.plan_of(manifest, v["early_inputs"], v["assumed_known"])
            self.assertEqual(plan and vars(plan), v["plan"])
            late = plan and early.late_batches(manifest, plan, v["inputs"], v["assumed_known"])
            self.assertEqual(late, v["late_batches"])
            if w := v["layout"]:
                count, tag, coin = plan.early_batches, bytes(7), x(w["coin"])
                split = early.Split(plan, x(w["early_coin"]), range(count), range(count, count + late), v["inputs"])
                self.assertEqual(list(map(split.parts, split.sizes)), w["dealt"])
                self.assertEqual([rows[:3] for rows in split.assignment(coin, tag)], w["first_assigned"])
                layout = Layout(v["inputs"], v["assumed_known"], 1, plan.batches)
                result.check_agrees(w["anonymity"], anonymity(layout, coin, tag, count + late, (), {tag: split}))

    def test_short(self):
        for v in vectors("short"):
            manifest, blocks = Manifest(v["manifest"].encode()), []
            roll, short_points = Roll(manifest, x(v["roll"])), manifest.form.short_points
            for data, p in (x(v["block"]), None), (x(v["short_block"]), short_points):
                block = board.Block(data, 0, len(data), p)
                self.assertEqual(block.header.name, x(v["name"]))
                blocks.append([entry for _, entry in block.entries()])
                submissions = filter(entries.is_submission, blocks[-1])
                failures = {entries.submission_failure(manifest, roll, x(v["key"]), one, p) for one in submissions}
                self.assertEqual(failures, {None})
            self.assertEqual([board.shortened(entry, short_points) for entry in blocks[0]], blocks[1])

    def test_weights(self) -> None:
        for case in vectors("weights")["cases"]:
            by_bloc = [(bloc["tally"], bloc["electorate"]) for bloc in case["returns"]]
            weighting = Weighting(case["weighting"], [electorate for _, electorate in by_bloc])
            rule = Rule(case["question"]["rule"], "one", len(case["question"]["options"]))
            declared = rule.declare(0, case["tally"], case["electorate"], (), weighting, by_bloc)
            self.assertEqual(declared, case["declaration"], case["name"])

    def test_outcomes(self):
        def rule_of(question):
            text = manifest_text(form=form() | {"questions": [in_order(question)]})
            return Manifest(text.encode()).form.common.form.questions[0].rule

        v = vectors("outcomes")
        for case in v["cases"]:
            withdrawn = case["declaration"].get("withdrawn", [])
            declared = rule_of(case["question"]).declare(0, case["tally"], case["electorate"], withdrawn)
            self.assertEqual(declared, case["declaration"], case["name"])
        for case in v["invalid"]:
            self.assertIsNotNone(refusal(rule_of, case["question"]), case["name"])

    def test_stv(self):
        for v in vectors("stv"):
            (options, seats), *piles = (list(map(int, line.split())) for line in v["blt"].split("\n0\n")[0].splitlines())
            rankings = [([option - 1 for option in pile[1:-1]], pile[0]) for pile in piles]
            rule = Rule({"decides": {"seats": seats}}, "ranked", options)
            self.assertEqual(winners(rule, rankings, [], v["lot"]), v["winners"], v)

    def test_rulebook(self):
        for v in vectors("rulebook"):
            rule = Rule(v["rule"], "ranked", len(v["lot"]))
            self.assertEqual(winners(rule, v["rankings"], v["withdrawn"], v["lot"]), v["winners"], v)

    def test_tracks(self):
        for v in vectors("tracks"):
            with self.subTest(v["name"]):
                listed = v["form"]["constituencies"]
                members, late = (sum(one[field] for one in listed) for field in ("members", "late_members"))
                settings = {field: v[field] for field in ("assumed_known", "min_inputs", "batches", "min_cell")}
                text = manifest_text(members, form=in_order(v["form"]), issuing=issuing(1, late), **settings)
                manifest = Manifest(text.encode())
                turnout = Turnout(manifest.constituencies)
                turnout.inputs = [one["inputs"] for one in v["turnout"]]
                turnout.counts = [one["inputs"] - one["late_inputs"] for one in v["turnout"]]
                self.assertEqual(pool_of(turnout), v["pool"])
                tracks = tracks_of(manifest, turnout)
                self.assertEqual(tracks and [described(track, x(v["coin"])) for track in tracks], v["tracks"])
