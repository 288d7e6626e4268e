#!/usr/bin/env python3
"""Fails unless the README, docs/known-issues.md, the expected failures and the journal agree on which bugs are open."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
README_LINE = re.compile(r"^- .* \(\[(\d+)\]\(docs/known-issues\.md#bug-\1\)\)$", re.M)
SECTION = re.compile(r"^### Bug (\d+)\n(.*?)(?=^#|\Z)", re.M | re.S)
JOURNAL_LINK = re.compile(r"\]\(\.\./journal/bugs/(bug-\d+-[\w-]+\.md)\)")
IS_OPEN = re.compile(r"# .+\n\n.*\b(Open|Fixed in part)\.")
UNTESTED = "**No test shows it.**"
# The folders whose suites may hold a test named `known_issue_N_…`.
SUITES = {"crates": "*.rs", "web/test": "*.ts", "checker/tests": "*.py", "verifier/tests": "*.py"}


def bugs_with_tests() -> set[int]:
    numbers = {case.name.split("_")[1] for case in (ROOT / "tests/known-issues").rglob("bug_*.py")}
    for folder, pattern in SUITES.items():
        for file in (ROOT / folder).rglob(pattern):
            numbers.update(re.findall(r"known_issue_(\d+)", file.read_text()))
    return set(map(int, numbers))


def open_entries() -> dict[str, int]:
    """The journal's entries that call their bug open, with that bug."""
    entries = (ROOT / "journal/bugs").glob("bug-*.md")
    return {entry.name: int(entry.name.split("-")[1]) for entry in entries if IS_OPEN.match(entry.read_text())}


def problems(listed: list[int], sections: list[tuple[int, str]], tested: set[int], entries: dict[str, int]) -> Iterator[str]:
    """
    >>> section = "[Its story](../journal/bugs/bug-7-a.md)"
    >>> list(problems([7], [(7, section)], {7}, {"bug-7-a.md": 7}))
    []
    >>> print(*problems([], [(7, section)], {8}, {"bug-9-a.md": 9}), sep="\\n")
    the README and docs/known-issues.md must list the same bugs, once each and in one order; they differ in [7]
    bug 7 must link an entry of its own in the journal that opens with `Open.` or `Fixed in part.`
    bug 7 has no expected failure, and docs/known-issues.md does not say why
    bug 8 has an expected failure, and is not among the known issues
    journal/bugs/bug-9-a.md calls its bug open, which is not among the known issues
    """
    described = [bug for bug, _ in sections]
    if listed != described or len(set(listed)) < len(listed):
        differ = sorted(set(listed) ^ set(described))
        yield f"the README and docs/known-issues.md must list the same bugs, once each and in one order; they differ in {differ}"
    for bug, text in sections:
        if not any(entries.get(name) == bug for name in JOURNAL_LINK.findall(text)):
            yield f"bug {bug} must link an entry of its own in the journal that opens with `Open.` or `Fixed in part.`"
        if bug in tested and UNTESTED in text:
            yield f"bug {bug} has an expected failure, and docs/known-issues.md says that it has none"
        if bug not in tested and UNTESTED not in text:
            yield f"bug {bug} has no expected failure, and docs/known-issues.md does not say why"
    for bug in sorted(tested - set(described)):
        yield f"bug {bug} has an expected failure, and is not among the known issues"
    for name, bug in sorted(entries.items()):
        if bug not in described:
            yield f"journal/bugs/{name} calls its bug open, which is not among the known issues"


if __name__ == "__main__":
    lines = README_LINE.findall((ROOT / "README.md").read_text())
    details = SECTION.findall((ROOT / "docs/known-issues.md").read_text())
    found = problems(list(map(int, lines)), [(int(bug), text) for bug, text in details], bugs_with_tests(), open_entries())
    sys.exit("\n".join(found) or None)
