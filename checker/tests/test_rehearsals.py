"""Small rehearsals must keep every promise, and must be found to break one when their histories are doctored."""

import base64
import os
import shutil
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promises.board import Invalid, Record, read_receipt
from promises.checks import CHECKS
from promises.play import ROOT, play, write_workload
from promises.rehearsal import Rehearsal, lines

from .doctors import DOCTORS

NAMES = "browsers crashes liars blackout aftermath apart latecomer extended auto-extended strict remix two-rounds regions early weights delegates"
SCENARIOS = [f"small-{name}" for name in NAMES.split()]
PARMIX = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "debug/parmix"
RUNS = ROOT / "out/promises/tests"


def rehearse(name):
    scenario = write_workload(RUNS / name / "workload", name, seed=1)
    # Tests must pass on a busy machine, so they leave the bounds on delay to `make check-promises`.
    return play(PARMIX, RUNS / name, scenario, ["--threads", "2"], timed=False)


def load(name):
    return Rehearsal(RUNS / name / "workload", RUNS / name / "out")


class Rehearsals(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 4)) as pool:
            cls.verdicts = dict(zip(SCENARIOS, pool.map(rehearse, SCENARIOS)))

    def test_every_promise_holds(self):
        for name, (held, report) in self.verdicts.items():
            with self.subTest(name):
                self.assertTrue(held, "\n".join([f"see {RUNS / name}", *report]))

    def test_every_check_has_a_doctor(self):
        self.assertEqual({check for _, check in CHECKS}, {check for _, check, _ in DOCTORS})

    def test_doctored_histories_are_caught(self):
        for doctor, check, scenario in DOCTORS:
            with self.subTest(doctor.__name__, check=check.__name__):
                run = load(scenario)
                doctor(run)
                self.assertTrue(set(check(run)) - set(check(load(scenario))))

    def test_a_receipt_with_an_altered_entry_is_invalid(self):
        history = lines(RUNS / "small-liars/out/history.jsonl")
        receipt = bytearray(base64.b64decode(next(line["receipt"] for line in history if line.get("receipt"))))
        receipt[20] ^= 1
        self.assertRaises(Invalid, read_receipt, bytes(receipt))

    def test_an_altered_board_is_invalid(self):
        with tempfile.TemporaryDirectory() as folder:
            record = shutil.copytree(RUNS / "small-liars/out/record", Path(folder) / "record")
            log = (record / "board.log").read_bytes()
            (record / "board.log").write_bytes(log.replace(Record(record).inputs[0].randomness, bytes(32)))
            self.assertRaises(Invalid, Record, record)
