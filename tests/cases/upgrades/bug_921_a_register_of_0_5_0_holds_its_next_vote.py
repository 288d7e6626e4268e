"""A register of 0.5.0 in mid-term: a vote is over, and the next is approved. Then a third is open at an upgrade."""

import hashlib
import time

from rig import PARMIX_0_5, program, promise, until
from rig.operator import From05


def contents(folder):
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in folder.rglob("*") if path.is_file()}


with From05() as cluster:
    first, links = cluster.open_round("spring")
    cluster.cast("spring", [links["1"]])
    until("n0 to have the ballot", lambda: cluster.status("n0", "spring").get("inputs"))

    cluster.stop("n0")
    before = contents(cluster.dir / "n0")
    cluster.parmix = str(program("parmix"))
    said = cluster.run("serve", "n0", timeout=60)
    promise(said.code != 0 and first[:12] in said.text and "0.5.0" in said.text, f"a node started in an open round of version 4: {said}")
    promise(contents(cluster.dir / "n0") == before, "the refusal changed the node's folder")
    cluster.parmix = PARMIX_0_5
    cluster.start("n0")
    cluster.close("spring")
    cluster.await_retirement(first)

    cluster.later("autumn", "spring", open="in 2h", cutoff="in 4h")
    old = cluster.propose("autumn")
    cluster.approve(old)
    until("the old round's key", lambda: cluster.status("n0", "autumn").get("phase") == "ready")
    cluster.upgrade()
    cluster.skip(2.5 * 3600)
    status = until("the opening's time", lambda: (it := cluster.status("n0", "autumn")).get("now_ms", 0) > cluster.times("autumn")["open_ms"] and it)
    promise("parmix propose" in status["waiting"]["message"], f"nothing says why the vote stays shut: {status['waiting']}")
    time.sleep(3)
    promise(cluster.status("n0", "autumn")["phase"] == "ready", "a round of version 4 opened")

    new = cluster.propose("autumn")
    promise(new != old, "the same round was sent again")
    cluster.approve(new)
    cluster.await_opening("autumn")
    cluster.cast("autumn", [links["1"], links["2"]])
    cluster.close("autumn", 5 * 3600)
    for vote in "spring", "autumn":
        cluster.ok("fetch", "--manifest", f"{vote}/manifest.json", f"{vote}-record")
        cluster.ok("verify", f"{vote}-record")
