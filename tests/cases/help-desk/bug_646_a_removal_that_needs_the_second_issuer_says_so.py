"""With two issuers, the console must not call a removal done while the member can still vote. The control has one issuer."""

import re
import shutil

from rig import CONTROL, promise
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, change, choose_member, members, press, shown

with Cluster() as cluster, open_chromium() as chromium:
    first, second = cluster.dir / "annual", cluster.dir / "elsewhere/second"
    cluster.new("annual", members(10), more="" if CONTROL else 'second_issuer = "The scrutineers"')
    if not CONTROL:
        second.mkdir(parents=True)
        cluster.run("propose", cwd=first, say="yes\n")
        for name in "for-second-issuer.secret", "round.toml", "members.csv":
            shutil.copy(first / name, second)
        cluster.ok("issuer", "second", cwd=second, say="yes\n")
        for name in "roll.bin", "roll.json":
            shutil.copy(second / name, first)
    cluster.approve(cluster.propose("annual"))
    codes = [cluster.invite("annual")["3"]]
    if not CONTROL:
        for name in "manifest.json", "register.json":
            shutil.copy(first / name, second)
        codes += ["--and", cluster.invite(second)["3"]]
    print("The command says:", change(cluster, "annual", "revoke", "9"))

    console = Console(cluster)
    desk = console.add("clerk").page(chromium, "desk/annual")
    choose_member(desk, "3")
    desk.get_by_text("Changes that take a second person").click()
    press(desk, "Remove from the roll")
    page = console.officer.page(chromium, "desk/annual")
    press(page, "Confirm")
    page.get_by_role("button", name="Confirm").wait_for(state="detached")
    said = shown(page)
    print("The console says:", said[said.index("Search") :].split("\n"))

    voted = cluster.vote("annual", *codes)
    print("Member 3 votes:", voted)
    assert voted.code in (0, 3)
    promise(
        voted.code != 0 or re.search("issuer|scrutineers|still vote", said, re.I),
        "the console called the removal done, with no word of the second issuer, and the member then voted",
    )
