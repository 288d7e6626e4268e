"""Thirty members match a clerk's search. In the control, fifteen do."""

import re

from rig import CONTROL, promise
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, members, press

COUNT = 15 if CONTROL else 30

with Cluster() as cluster, open_chromium() as chromium:
    cluster.open_round("annual", members=members(COUNT))
    page = Console(cluster).add("clerk").page(chromium, "desk/annual")
    page.get_by_label("Name, address or number").fill("High Street")
    press(page, "Search")
    found = page.get_by_role("button", name="Help ")
    found.first.wait_for()
    said = page.locator("section", has=found).inner_text()
    promise(
        found.count() == COUNT or re.search("more|first|only|further|narrow| of 30", said, re.I),
        f"{found.count()} of {COUNT} are shown, with no word of the rest",
    )
