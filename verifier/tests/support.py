"""What the tests share: the vectors, and the two verifiers."""

import io
import json
import os
import subprocess
import tempfile
import unittest
from contextlib import redirect_stderr, redirect_stdout
from functools import cache
from pathlib import Path

import main
from parmix_verifier.deal import Setup

ROOT = Path(__file__).resolve().parents[2]
BINARIES = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "debug"
VERIFIERS = {"python": [ROOT / "verifier" / "verify"], "rust": [BINARIES / "parmix", "verify"]}


# Checking deals is most of the work on a small record, and many records share theirs.
Setup.commitments = cache(Setup.commitments)


def vectors(name):
    return json.loads((ROOT / "vectors" / f"{name}.json").read_bytes())


def run(binary, *arguments):
    done = subprocess.run([BINARIES / binary, *map(str, arguments)], capture_output=True, text=True)
    assert done.returncode == 0, f"{binary} exited with {done.returncode}:\n{done.stdout}{done.stderr}"
    return done.stdout


def verdict(verifier, record, *options):
    """The exit code and the JSON answer. The Python runs in this process, to save its start and the same deals."""
    arguments = [str(record), "--json", *map(str, options)]
    if verifier == "python":
        with redirect_stdout(io.StringIO()) as printed, redirect_stderr(io.StringIO()) as complaints:
            code = main.main(arguments)
        output, errors = printed.getvalue(), complaints.getvalue()
    else:
        done = subprocess.run([*VERIFIERS[verifier], *arguments], capture_output=True, text=True, timeout=600)
        code, output, errors = done.returncode, done.stdout, done.stderr
    if not output and "NOT verified: it claims protocol version" in errors:
        return code, {"check": "version"}
    assert output, f"the {verifier} verifier exited with {code} on {record}:\n{errors}"
    return code, json.loads(output)


class BothVerifiers(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        scratch = tempfile.TemporaryDirectory(prefix="parmix-verifier-")
        cls.addClassCleanup(scratch.cleanup)
        cls.scratch = Path(scratch.name)

    def new_path(self):
        return Path(tempfile.mkdtemp(dir=self.scratch)) / "record"

    def assert_both(self, code, check, record, *options):
        for verifier in VERIFIERS:
            actual, answer = verdict(verifier, record, *options)
            self.assertEqual((actual, answer.get("check")), (code, check), f"{verifier}: {str(answer)[:400]}")

    def assert_flaw(self, record, check, servers=(), member=None):
        signers = [{"server": server} for server in servers] if member is None else [{"member": member}]
        for verifier in VERIFIERS:
            code, answer = verdict(verifier, record)
            found = code, answer.get("check"), answer.get("signers")
            self.assertEqual(found, (3, check, signers), f"{verifier}: {str(answer)[:400]}")
