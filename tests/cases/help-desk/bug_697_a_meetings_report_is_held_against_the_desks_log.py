"""A meeting in the console. The true desk reissues one code, and a stolen copy another. In the control `report --log` is run by hand."""

import shutil

from rig import CONTROL, promise, until
from rig.console import Console
from rig.member import Hall
from rig.office import words_of

with Hall() as hall:
    links = hall.meeting()
    shutil.copytree(hall.dir / "vote", hall.dir / ".stolen")
    hall.desk("reissue", "3")
    hall.ok("issuer", "take-over", cwd=".stolen", say="yes\n")
    hall.ok("issuer", "reissue", "4", cwd=".stolen")
    officer, round = Console(hall).officer, hall.call("Motion one")
    for id in "12":
        until(
            "a receipt",
            lambda id=id: hall.run("submit", links[id], "--url", hall.urls["n0"], "--round", round, "--answer", "For", "--receipt", f"{id}.bin").code == 0,
        )
    officer.ok("POST", "votes/vote/meeting/close", {})
    until("the report", lambda: officer.ok("GET", "votes/vote/meeting")["reports"])
    report = hall.dir / "vote/report.html"
    if CONTROL:
        hall.ok("report", "chair/votes/1/record", "--log", "acts.log", cwd="vote")
    else:
        report.write_bytes(officer.ok("GET", "votes/vote/meeting/reports/1"))
    print(said := words_of(report).split("Changes to the roll")[1].split("The conduct")[0])
    promise("In no log: reissue" in said, "the console's report of a meeting ignores the acts.log beside it, and misses a stolen key's reissue")
