"""docs/organiser.md: each page "serves every vote of this register". docs/languages.md.

The first vote is in English alone, and a later one in English and French, with another help contact. A French reader
checks the later one on the audit page. In the control the first vote has both languages and that contact too.
"""

from rig import CONTROL, promises
from rig.results import Votes, browser, shows

LATER = """languages = ["en", "fr"]
title = { en = "Autumn vote", fr = "Vote de novembre" }
help = "Call 0800 999 999."
open = "in 62m"
cutoff = "in 2h"
fewest_ballots = 1
auto_extend = "off"
register = "../annual"
ballot_page = "http://localhost:1/"
checker_page = "http://localhost:2/"

[[question]]
title = { en = "Do you accept the offer?", fr = "Acceptez-vous cette offre ?" }
options = [{ en = "Yes", fr = "Oui" }, { en = "No", fr = "Non" }]
"""

with Votes() as cluster, browser("fr-FR") as page:
    cluster.new("annual", more='languages = ["en", "fr"]' if CONTROL else "")
    if CONTROL:
        cluster.edit("annual", "123 456", "999 999")
    cluster.approve(cluster.propose("annual"))
    links = cluster.invite("annual")
    cluster.cast_all("annual", links, [["Yes"]] * 3)
    cluster.close("annual")

    cluster.ok("new", "autumn", "--after", "annual")
    (cluster.dir / "autumn/round.toml").write_text(LATER)
    cluster.approve(cluster.propose("autumn"))
    cluster.skip(3800)
    cluster.wait_open("autumn")
    cluster.cast_all("autumn", links, [["Yes"]] * 3)
    cluster.close("autumn", 7400)

    page.goto((cluster.dir / "annual/pages/audit.html").as_uri())
    assert shows(page, "Autumn vote|Vote de novembre")
    page.locator("section.card button").first.click()
    text = shows(page, "Do you accept the offer|Acceptez-vous cette offre")
    print(text)
    assert text
    promises(
        ("Acceptez-vous cette offre" in text, "a French reader is shown the later vote's question in English"),
        ("999 999" in text, "the page gives the first vote's help contact"),
    )
