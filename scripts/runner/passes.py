"""The hashes of the inputs with which heavy stages have passed."""

import functools
import hashlib
import json
import subprocess
from collections.abc import Sequence
from pathlib import Path

from .job import ROOT, Inputs
from .launch import environment

PASSES = ROOT / "tests/passes.txt"
HEADING = "# Each stage is skipped while its inputs have this hash. `make renew` writes the hashes of the stages that have passed here.\n"
# Cargo.toml holds the version, so no stage is skipped for a new release.
ALWAYS = ["Cargo.toml", "Makefile", "scripts/install.sh", "scripts/runner/stages.py"]
WITH_CRATES = ["Cargo.lock", ".cargo", ".config", "vectors"]


def output_of(command: str, root: Path = ROOT) -> str:
    return subprocess.run(command, shell=True, cwd=root, env=environment(), check=True, capture_output=True, text=True).stdout


@functools.cache
def folders_of(crate: str, with_tests: bool = True) -> set[str]:
    """The folders of a crate, and of each crate of the workspace that it uses."""
    folders = {f"crates/{crate.removeprefix('parmix-')}"}
    for name, is_for_tests in workspace()[crate]:
        if with_tests or not is_for_tests:
            folders |= folders_of(name, with_tests=False)
    return folders


@functools.cache
def workspace() -> dict[str, list[tuple[str, bool]]]:
    packages = json.loads(output_of("cargo metadata --no-deps --format-version 1"))["packages"]
    return {
        package["name"]: [(used["name"], used["kind"] == "dev") for used in package["dependencies"] if "path" in used]
        for package in packages
    }


def digest(inputs: Inputs) -> str:
    paths, facts = [*ALWAYS, *inputs.paths], ["uname -m", *inputs.facts]
    if inputs.crates:
        paths += WITH_CRATES + [folder for crate in inputs.crates for folder in folders_of(crate)]
        facts.append("rustc --version")
    return digest_of(paths, facts, ROOT)


def digest_of(paths: Sequence[str], facts: Sequence[str], root: Path) -> str:
    """Files count as they are on disk, whether or not they are committed."""
    total = hashlib.sha256(json.dumps([output_of(fact, root) for fact in facts]).encode())
    listed = output_of("git ls-files -z --cached --others --exclude-standard --error-unmatch -- " + " ".join(paths), root)
    for name in sorted(set(listed.split("\0"))):
        if (root / name).is_file():
            total.update(name.encode() + b"\0" + hashlib.sha256((root / name).read_bytes()).digest())
    return total.hexdigest()


def read(path: Path = PASSES) -> dict[str, str]:
    lines = path.read_text().splitlines() if path.exists() else []
    return dict(line.split() for line in lines if line and not line.startswith("#"))


def write(passes: dict[str, str], path: Path = PASSES) -> None:
    path.write_text(HEADING + "".join(f"{stage} {passes[stage]}\n" for stage in sorted(passes)))
