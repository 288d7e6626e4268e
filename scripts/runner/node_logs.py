"""What the nodes of a failed job have logged. CI keeps nothing but the runner's output."""

import re
from pathlib import Path

PANIC = re.compile(r"^.*panicked at .*\n.*", re.MULTILINE)
COMPLAINT = re.compile(r"^\S+ +(?:WARN|ERROR) .*", re.MULTILINE)
# A test that keeps its folder names it so.
KEPT = re.compile(r"\bsee (/\S+)$", re.MULTILINE)
MAX_LOGS, MAX_LINE_CHARS = 12, 260


def excerpts(scratch: Path, output: str) -> str:
    """Each log's first panic, and its last warning or error."""
    folders, lines = {scratch, *map(Path, KEPT.findall(output))}, []
    for log in sorted(log for folder in folders for log in folder.rglob("*.log")):
        text = log.read_text(errors="replace") if log.is_file() else ""
        if found := PANIC.findall(text)[:1] + COMPLAINT.findall(text)[-1:]:
            lines.append("".join(f"{log.name}: {line[:MAX_LINE_CHARS]}\n" for line in found))
    return "".join(sorted(lines, key=lambda line: not PANIC.search(line))[:MAX_LOGS])
