"""Both verifiers on a record and a receipt that release 0.3.0 wrote."""

from .support import ROOT, VERIFIERS, BothVerifiers, verdict

STORED = ROOT / "vectors" / "version-3"
ROUND = "0c37355378a8b14087f2846c1960475caa34c136dcdfd31b98e3fe325cb4b7af"


class Version3(BothVerifiers):
    def test_the_record_verifies_and_has_mixed_the_receipts_ballot(self):
        for verifier in VERIFIERS:
            with self.subTest(verifier):
                code, answer = verdict(verifier, STORED / "record", "--round", ROUND, "--receipt", STORED / "receipt.bin")
                self.assertEqual((code, answer["valid"], answer["receipt"]["mixed"]), (0, True, True))
                result = answer["result"]
                self.assertEqual(result["tally"]["questions"][0]["counts"], [3, 1])
                self.assertEqual(result["comments"]["tally"]["comments"], 1)
                self.assertEqual((len(result["extensions"]), result["changes"]["reissued"]), (1, [1]))

    def test_a_mark_that_names_no_stub_verifies(self):
        for verifier in VERIFIERS:
            with self.subTest(verifier):
                code, answer = verdict(verifier, STORED / "marked")
                self.assertEqual((code, answer["valid"], answer["result"]["changes"]["on_paper"]), (0, True, 1))
