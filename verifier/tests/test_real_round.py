"""Both verifiers on records that real servers made."""

import base64
import json
import subprocess
import time

from .forge import first_receipt, question, voters_of
from .support import BINARIES, VERIFIERS, BothVerifiers, run, verdict

LIAR, DEAD = 1, 4
FAULTS = [
    {"server": LIAR, "do": "misbehave", "as": "tag"},
    {"server": DEAD, "do": "kill", "after": "close", "at_ms": -3000},
]


def lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def with_rules(asked):
    """Gives the rehearsal's round an embargo, a rule for each question, and a last constituency that is short."""

    def ruled(one, rule):
        kind = "one" if one["max"] == 1 else {"ranked" if one.get("ranked") else "up_to": {"max": one["max"]}}
        return question(one["options"], kind, rule=rule, random_order=True)

    half = {"numerator": 1, "denominator": 2}
    motion = {"decides": {"motion": {"needs": "more_than", "share": half, "of": "votes"}}}
    seats = {"decides": {"seats": 2}, "least_turnout": {"members": 1}}
    first, *others = asked["questions"]
    regions = asked["constituencies"]
    regions[-1]["min_inputs"] = regions[-1]["members"] + 1
    wording = {
        "title": "Regions",
        "nodes": [f"Node {number}" for number in range(5)],
        "questions": [ruled(first, motion), *(ruled(one, seats) for one in others)],
        "constituencies": [{"name": "", "questions": [ruled(*one["questions"], seats)]} for one in regions],
    }
    return asked | {"reveal_s": 3, "wording": wording}


def fetch_both_records(workload, out, whole, answers):
    """A rehearsal leaves no answers' record. So a fault that is far off keeps its nodes up while we fetch from them."""
    far_off = {"server": 0, "do": "pause", "after": "result", "at_ms": 3_600_000}
    (workload / "faults.jsonl").write_text(json.dumps(far_off) + "\n")
    rehearse = [BINARIES / "parmix-lab", "rehearse", workload, "--out", out, "--threads", "1", "--no-auditor"]

    def is_fetched(*options):
        for manifest in out.glob("nodes/0/rounds/*/manifest.json"):
            fetch = [BINARIES / "parmix", "fetch", "--manifest", manifest, *options]
            return subprocess.run(fetch, capture_output=True).returncode == 0
        return False

    with subprocess.Popen(rehearse, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as lab:
        try:
            deadline = time.monotonic() + 300
            for options in [whole], [answers, "--answers"]:
                while not is_fetched(*options):
                    assert lab.poll() is None and time.monotonic() < deadline, f"waited to fetch {options}"
                    time.sleep(0.5)
        finally:
            lab.terminate()


class RealRound(BothVerifiers):
    def test_a_round_with_regions_rules_and_an_embargo_is_right_whole_and_as_the_answers_record(self):
        workload, out, whole, answers, receipt = (self.new_path() for _ in range(5))
        settings = "-n 60 --window-s 10 --servers 4 --tolerate 1 --ranked --apart --constituencies 4 --by-constituency"
        run("parmix-lab", "workload", workload, *settings.split())
        asked = json.loads((workload / "round.json").read_bytes())
        (workload / "round.json").write_text(json.dumps(with_rules(asked)))
        fetch_both_records(workload, out, whole, answers)

        result = json.loads((whole / "result.json").read_bytes())
        self.assertIn("reveal_ms", json.loads((whole / "manifest.json").read_bytes())["times"])
        self.assertEqual([one["short"] for one in result["constituencies"]], [False, False, False, True])
        self.assertTrue(any(len(one["constituencies"]) > 1 for one in result["by_track"]), "some are pooled")
        self.assertEqual([one.get("constituency") for one in result["declarations"]], [None, None, None, 0, 1, 2])

        voters = voters_of(whole)
        for record, tracks in (whole, ["answers", "local", "comments"]), (answers, ["answers", "local"]):
            for member, local_aborted in (min(voters), False), (max(voters), True):
                receipt.write_bytes(first_receipt(whole, member))
                for verifier in VERIFIERS:
                    code, answer = verdict(verifier, record, "--round", result["round"], "--receipt", receipt)
                    self.assertEqual(code, 0, f"{verifier}: {str(answer)[:400]}")
                    found = answer["result"]["tracks"], answer["receipt"]["local_aborted"]
                    self.assertEqual(found, (tracks, local_aborted), verifier)

        said = subprocess.run([*VERIFIERS["python"], answers], capture_output=True, text=True, check=True).stdout
        for words in "constituency 4", "ABORTED", "Outcome of question 1: ", "says nothing about the comments":
            self.assertIn(words, said)

    def test_a_record_with_takeovers_and_blame_is_right_until_it_is_touched(self):
        workload, out = self.scratch / "workload", self.scratch / "out"
        settings = "-n 60 --window-s 10 --servers 7 --tolerate 2 --batches 4 --ranked"
        run("parmix-lab", "workload", workload, *settings.split())
        (workload / "faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in FAULTS))
        run("parmix-lab", "rehearse", workload, "--out", out, "--threads", 1, "--no-mirror", "--crowded")

        record = out / "record"
        result = json.loads((record / "result.json").read_bytes())
        self.assertEqual(result["outcome"], "published")
        self.assertEqual([(one["server"], one["evidence"]["lie"]) for one in result["blamed"]], [(LIAR, "accused")])
        authors = {shuffle["server"] for shuffle in lines(out / "shuffles.jsonl") if shuffle["accepted"]}
        self.assertFalse(authors & {LIAR, DEAD}, "others took over every one of their steps")

        receipt = self.scratch / "receipt"
        receipted = next(line for line in lines(out / "history.jsonl") if line["outcome"] == "receipt")
        receipt.write_bytes(base64.b64decode(receipted["receipt"]))
        self.assert_both(0, None, record, "--round", result["round"], "--receipt", receipt)

        (record / "result.json").write_text(json.dumps(result | {"blamed": []}))
        self.assert_both(3, "result", record)
