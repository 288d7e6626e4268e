"""docs/auditor.md: "A result that a node serves is provisional until that node, or you, have verified it."

The public page's first request for the winners of a ranked count fails, as on a bad connection, and the next succeeds.
In the control none fails.
"""

import re

from rig import CONTROL, promise
from rig.results import Votes, browser, election, shows

NOTE = "This server has checked every proof|Provisional"
MEMBERS = "id,name,region\n" + "".join(f"{n},Member {n},{'North' if n <= 5 else 'Isles'}\n" for n in range(1, 11))

with Votes() as cluster, browser() as page:
    question = election(["Ann", "Bo"], 1) + 'only_in = ["North"]\n'
    _, links = cluster.open_round("vote", members=MEMBERS, more='constituency_column = "region"', tail=question)
    cluster.cast("vote", [links[n] for n in "123"], "--local", "1,2")
    cluster.cast("vote", [links[n] for n in "678"])
    cluster.close("vote")
    cluster.wait_verified("vote")
    if not CONTROL:
        page.route("**/v1/winners", lambda route: route.abort(), times=1)
    page.goto(cluster.public_page("vote"))
    assert shows(page, NOTE)
    text = shows(page, "Elected online")
    print(text[:400])
    promise(re.search(NOTE, text), "once the winners have come, the page no longer has its note on verification")
