#!/usr/bin/env python3
"""Fails unless every journal entry is listed, opens with its date and standing, and links only to files that exist."""

import re
import sys
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent.parent / "journal"
OPENING = re.compile(r"# .+\n\n\d{4}-\d\d-\d\d\. (In force|Replaced|Not in force)")
LOCAL_LINK = re.compile(r"\]\((?!https?:|#)([^)#]+)")


def problems():
    index = (JOURNAL / "README.md").read_text()
    for entry in sorted([*JOURNAL.glob("*.md"), *JOURNAL.glob("bugs/*.md")]):
        text = entry.read_text()
        for target in LOCAL_LINK.findall(text):
            if not (entry.parent / target).exists():
                yield f"{entry.name} links to {target}, which does not exist"
        if entry.name == "README.md":
            continue
        if not OPENING.match(text):
            yield f"{entry.name} must open with its date, and then `In force`, `Not in force` or `Replaced`"
        if f"({entry.relative_to(JOURNAL)})" not in index:
            yield f"{entry.name} is not listed in README.md"


sys.exit("\n".join(f"journal/{problem}" for problem in problems()) or None)
