"""A node must not keep the rankings in memory. A few members who rank in many questions stand for many who rank in one.

A witness mixes nothing, so its memory shows what the result takes. The control has ballots of the same size, and no rankings.
"""

import json
import random
import subprocess
import tempfile
from pathlib import Path

from rig import program, promise

MEMBERS, QUESTIONS, CANDIDATES, WINDOW_S = 4000, 60, 15, 20
FULL_SIZE = 2_400_000
# What a budget of 1 GiB leaves over for all caches.
SPARE_MIB = 256


def witness_mib(question, answer):
    vote = Path(tempfile.mkdtemp())
    settings = {"members": MEMBERS, "window_s": WINDOW_S, "servers": 3, "witnesses": 1, "tolerate": 1}
    settings |= {"comment_bytes": 20, "comments": "apart", "questions": [question] * QUESTIONS}
    settings |= {"by_constituency": True, "constituencies": [{"members": MEMBERS // 2, "min_inputs": 100}] * 2}
    (vote / "round.json").write_text(json.dumps(settings))
    with (vote / "clients.jsonl").open("w") as clients:
        for member in range(MEMBERS):
            request = {"id": member, "at_ms": member * (WINDOW_S - 5) * 1000 // MEMBERS, "via": member % 3, "do": "submit"}
            request |= {"member": member, "choices": [answer() for _ in range(QUESTIONS)], "comment": ""}
            print(json.dumps(request), file=clients)
    flags = "--no-mirror --no-auditor --memory-mib 1024 --threads 2".split()
    subprocess.run([program("parmix-lab"), "rehearse", vote, "--out", vote / "out", *flags], check=True)
    summary = json.loads((vote / "out/summary.json").read_text())
    assert summary["inputs"] == MEMBERS
    return summary["nodes"][-1]["peak_rss_mib"]


draw = random.Random(5)
ranking = {"options": CANDIDATES, "max": CANDIDATES, "ranked": True}
ranked = witness_mib(ranking, lambda: draw.sample(range(CANDIDATES), draw.randint(1, CANDIDATES)))
# A ranking of 15 takes 60 bits, and so does a set of any of 60.
plain = witness_mib({"options": 60, "max": 60}, lambda: sorted(draw.sample(range(60), 3)))
at_full_size = (ranked - plain) * FULL_SIZE / (MEMBERS * QUESTIONS)
promise(at_full_size <= SPARE_MIB, f"rankings took {ranked - plain:.0f} MiB, which at full size is {at_full_size:.0f}")
