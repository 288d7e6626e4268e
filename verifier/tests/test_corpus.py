"""Both verifiers on the corpus of honest, tampered and forged records (4.4)."""

import json
import re
import shutil
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context

from parmix_verifier.cores import cores
from parmix_verifier.entries import receipted
from parmix_verifier.hashing import digest, tagged
from parmix_verifier.manifest import Manifest
from parmix_verifier.result import check_agrees

from .forge import first_receipt
from .support import VERIFIERS, BothVerifiers, run, vectors, verdict


def verdicts(record):
    return {verifier: verdict(verifier, record) for verifier in VERIFIERS}


class Corpus(BothVerifiers):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.corpus = cls.scratch / "corpus"
        run("parmix-conformance", "corpus", cls.corpus)
        cls.small, cls.pinned = cls.corpus / "valid-small", vectors("round")

    def test_each_record_gets_its_verdict_for_its_reason(self):
        cases = json.loads((self.corpus / "expected.json").read_bytes())
        checks = {None, "version", "manifest", "roll", "board", "entry", "ending", "files", "proof", "blame", "result"}
        self.assertEqual({case["check"] for case in cases}, checks)

        records = [self.corpus / case["name"] for case in cases]
        with ProcessPoolExecutor(min(cores(), 8), mp_context=get_context("fork")) as pool:
            for case, answers in zip(cases, pool.map(verdicts, records, chunksize=8), strict=True):
                with self.subTest(case["name"]):
                    self.assert_as_expected(case, answers)

    def assert_as_expected(self, case, answers):
        for verifier, (code, answer) in answers.items():
            first_signer = (answer.get("signers") or [None])[0]
            expected = ({None: 0, "version": 1}.get(case["check"], 3), case["check"], case["signer"])
            self.assertEqual((code, answer.get("check"), first_signer), expected, f"{verifier}: {answer}")
        (_, python), (_, rust) = answers["python"], answers["rust"]
        self.assertEqual(python.get("signers"), rust.get("signers"))
        check_agrees(rust.get("result"), python.get("result"))

    def test_the_vectors_pin_the_small_record(self):
        self.assertEqual(digest((self.small / "board.log").read_bytes()).hex(), self.pinned["board_log_hash"])
        check_agrees(self.pinned["result"], verdict("python", self.small)[1]["result"])

    def test_both_name_the_same_winners_of_a_ranked_election(self):
        for name in "valid-withdrawals-and-reserved-seats", "valid-outcomes-of-local-questions":
            counted = verdict("python", self.corpus / name, "--winners")[1]["winners"]
            sheets = run("parmix", "result", self.corpus / name, "--count-sheet").split("Election: ")[1:]
            elected = [list(map(int, re.findall(r"^Elect\b.*: Option (\d+)$", sheet, re.MULTILINE))) for sheet in sheets]
            self.assertTrue(elected and all(elected))
            self.assertEqual([one["winners"] for one in counted], elected)

    def test_a_record_of_another_round_is_wrong(self):
        self.assert_both(0, None, self.small, "--round", self.pinned["round"])
        self.assert_both(3, "manifest", self.small, "--round", "00" * 32)

    def test_a_claim_of_another_version_is_no_way_round_the_id(self):
        older = self.corpus / "version-other-version"
        own = tagged("parmix v2 manifest", (older / "manifest.json").read_bytes())
        self.assert_both(1, "version", older, "--round", own.hex())
        self.assert_both(3, "manifest", older, "--round", self.pinned["round"])

    def assert_receipt(self, code, record, receipt):
        (self.scratch / "receipt").write_bytes(receipt)
        for verifier in VERIFIERS:
            actual, answer = verdict(verifier, record, "--receipt", self.scratch / "receipt")
            found = actual, answer["valid"], answer["receipt"]["mixed"]
            self.assertEqual(found, (code, True, code == 0), f"{verifier}: {answer['receipt']}")

    def test_only_a_true_receipt_for_an_input_is_confirmed(self):
        receipt = bytes.fromhex(self.pinned["receipt"])
        self.assert_receipt(0, self.small, receipt)
        self.assert_receipt(3, self.small, receipt[:-1] + bytes([receipt[-1] ^ 1]))
        self.assert_receipt(3, self.small, receipt + b"\0")
        self.assert_receipt(3, self.small, bytes.fromhex(self.pinned["key_receipt"]))

    def test_a_receipt_in_an_aborted_round_was_not_counted(self):
        aborted = self.corpus / "valid-aborted-during-the-mix"
        self.assert_receipt(5, aborted, first_receipt(aborted))

    def test_a_valid_receipt_from_a_second_board_is_not_confirmed(self):
        receipt = first_receipt(self.corpus / "entry-submission-copied")
        receipted(Manifest(self.pinned["manifest"].encode()), receipt)
        for record in self.small, self.corpus / "valid-aborted-during-the-mix":
            self.assertEqual((record / "manifest.json").read_bytes(), self.pinned["manifest"].encode())
            self.assert_receipt(3, record, receipt)

    def test_a_result_agrees_as_the_specification_says(self):
        record = shutil.copytree(self.small, self.scratch / "edited")
        stored = json.dumps(json.loads((record / "result.json").read_bytes()))
        for old, new, check in [
            ('"min_entropy_bits": 3.0', '"min_entropy_bits": 3', None),
            ('"min_entropy_bits": 3.0', '"min_entropy_bits": 30e-1', None),
            ('"min_entropy_bits": 3.0', '"min_entropy_bits": 3.000000002', None),
            ('"min_entropy_bits": 3.0', '"min_entropy_bits": 3.000000004', "result"),
            ('"min_entropy_bits": 3.0', '"min_entropy_bits": NaN', "result"),
            ('"min_entropy_bits": 3.0', '"min_entropy_bits": 1e999', "result"),
            ('"inputs": 11', '"inputs": 11.0', "result"),
            ('"inputs": 11', '"\\u0069nputs": 11', None),
            ('"spoiled": 1', '"spoiled": true', "result"),
            ('"known_percent": 0', '"known_percent": -0', "result"),
            ('"known_percent": null, ', "", "result"),
            ('"blank": 1,', '"blank": 1, "rankings": null,', "result"),
            ('"blank": 1,', '"blank": 1, "blank": 1,', "result"),
            ('"blamed": []', '"blamed": [], "requests": []', "result"),
            (self.pinned["round"], self.pinned["round"].upper(), "result"),
            ("{", "\ufeff{", "result"),
        ]:
            with self.subTest(new):
                self.assertIn(old, stored)
                (record / "result.json").write_text(stored.replace(old, new, 1), encoding="utf-8")
                self.assert_both(3 if check else 0, check, record)
