"""An organiser whose records agree with their lists. A case about a list that is wrong gives its own counts."""

import csv
import re
import zipfile
from pathlib import Path

MARK = " # as the list has it"


def count_rows(path: Path) -> int:
    if path.suffix == ".xlsx":
        with zipfile.ZipFile(path) as book:
            sheet = min(name for name in book.namelist() if re.search(r"worksheets/\w+\.xml$", name))
            return len(re.findall(rb"<row\b", book.read(sheet))) - 1
    with open(path, errors="replace", newline="") as file:
        return sum(any(row) for row in csv.reader(file)) - 1


def state_counts(folder: Path) -> None:
    """Brings `member_count` and `candidate_count` in a folder's plan up to date, unless the case has set them."""
    plan = folder / "round.toml"
    if not plan.exists():
        return
    text = before = plan.read_text()

    def is_set(name: str) -> bool:
        return re.search(rf"^\s*{name} *=(?!.*{MARK})", text, re.M) is not None

    if not is_set("member_count") and not is_set("register") and not (folder / "letters.for").exists():
        named = re.search(r"^members *=(.*)", text, re.M)
        names = re.findall(r"[\w.-]+\.\w+", named[1]) if named else ["members.csv"]
        if names and all((folder / name).is_file() for name in names):
            count = sum(count_rows(folder / name) for name in names)
            text = f"member_count = {count}{MARK}\n" + re.sub(rf"member_count.*{MARK}\n", "", text)
    if not is_set("candidate_count"):
        text = re.sub(rf"\ncandidate_count.*{MARK}", "", text)
        for line, name in set(re.findall(r'^(options_from = "(.*)")', text, re.M)):
            if (folder / name).is_file():
                text = text.replace(line, f"{line}\ncandidate_count = {count_rows(folder / name)}{MARK}")
    if text != before:
        plan.write_text(text)
