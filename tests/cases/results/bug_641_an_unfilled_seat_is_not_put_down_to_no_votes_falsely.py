"""docs/elections.md: a withdrawn candidate's "votes are still published, but win no seat". docs/promises.md P69.

Two seats go by the most votes. Bo withdraws, and gets 2 votes to Ann's 1. In the control all three vote for Ann.
"""

from rig import CONTROL, promises, until
from rig.results import Votes, browser, election, shows, text_of

with Votes() as cluster, browser() as page:
    _, links = cluster.open_round("vote", more='approve_by = "in 0s"', tail=election(["Ann", "Bo", "Cy"], 2, ranked=False))
    cluster.cast_all("vote", links, [["Yes", name] for name in ["Ann"] + ["Ann" if CONTROL else "Bo"] * 2])
    until("the withdrawal", lambda: cluster.run("withdraw", "Bo", cwd="vote", say="yes\n").code == 0, 60)
    cluster.close("vote")
    cluster.ok("finish", cwd="vote")
    page.goto(cluster.public_page("vote"))
    texts = {"the report": text_of(cluster.dir / "vote/result/report.html"), "the public page": shows(page, "Elected")}
    print(*(line for text in texts.values() for line in text.splitlines() if "unfilled" in line), sep="\n")
    promises(*(
        (CONTROL or "obody else had a vote" not in text, f"Bo has the most votes, and {where} says that nobody but Ann had one")
        for where, text in texts.items()
    ))
