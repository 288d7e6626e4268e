"""Three copies of a desk work under 0.5.0, and each knows only its own rows. They are merged after the upgrade, and the next vote is held.

The annex adds a third spelling of an id, after a slip that was revoked. The hall's export has that spelling, and no record of adding it."""

import json

from rig import promise, promises
from rig.console import Console, change, set_up_mail
from rig.operator import AT_ONCE, From05
from rig.smtp import Smtp

HEAD = "id,name,email\n"
MEMBERS = HEAD + "".join(f"2024-000{n},Member {n},m{n}@m.test\n" for n in range(1, 9))
MORE = AT_ONCE + "late_members = 12\nreissues = 9\n"

with From05() as cluster:
    first, links = cluster.open_round("vote", members=MEMBERS, more=MORE)
    set_up_mail(cluster, "vote")
    cluster.copy("vote", "hall")
    cluster.copy("vote", "annex")

    def add(desk, row, *more):
        (cluster.dir / desk / "late.csv").write_text(HEAD + row)
        return json.loads(change(cluster, desk, "add", "--list", "late.csv", "--json", *more).out)["link"]

    add("vote", "2024-00500,Eve,eve@m.test\n")
    change(cluster, "vote", "revoke", "2024-00500")
    add("vote", "2024-0500,Eve,eve@m.test\n", "--other-person")
    add("annex", "2024-500,Eve R,third@m.test\n", "--other-person")
    fay = add("hall", "2024-0600,Fay,fay@m.test\n")
    (cluster.dir / "hall/members.csv").write_text(MEMBERS + "2024-500,Eve R,third@m.test\n")
    console = Console(cluster)
    clerk = console.add("clerk")
    for desk, member, email in ("vote", 1, "office"), ("hall", 1, "hall"), ("hall", 2, "two"), ("vote", 3, "three"):
        assert console.settle(clerk, desk, kind="address", id=f"2024-000{member}", cells={"email": f"{email}@new.test"}) == {"kind": "done"}
    waiting = clerk.ok("POST", "votes/vote/desk/requests", {"kind": "revoke", "id": "2024-0004"})["ticket"]
    cluster.cast("vote", [links["2024-0005"]])
    cluster.close("vote")
    cluster.await_retirement(first)
    cluster.upgrade()
    console.restart()
    cluster.await_readiness()

    smtp = Smtp()
    cluster.later("autumn", "vote", cutoff="in 4h", more=MORE)
    cluster.approve(cluster.propose("autumn"))
    cluster.await_opening("autumn")
    print(hall := cluster.run("issuer", "merge", "../hall", "--json", cwd="vote"))
    print(unknown := cluster.run("issuer", "reissue", "2024-500", cwd="vote"))
    print(mailed := cluster.run("mail", cwd="vote"))
    reached = {mail.to for mail in smtp.mails}
    promises(
        ([it["id"] for it in json.loads(hall.out)["conflicts"]] == ["2024-0001"] and hall.code == 3, "the one conflict is not listed"),
        (unknown.code == 3 and "third@m.test" not in reached and mailed.code == 3, "an id that no merged desk has added gets a code"),
        (reached == {"two@new.test", "three@new.test", "eve@m.test", "fay@m.test", *(f"m{n}@m.test" for n in range(4, 9))}, f"the codes went to {reached}"),
        (cluster.run("mail", "--again", "2024-0003", cwd="hall").code == 1 and not smtp.to("m3@m.test"), "the merged copy still sends codes"),
    )
    print(annex := cluster.run("issuer", "merge", "../annex", "--json", cwd="vote"))
    promise([it["id"] for it in json.loads(annex.out)["lookalikes"]] == ["2024-500"], "a second id of one person is not listed")
    promise(console.officer.ok("POST", f"votes/vote/desk/requests/{waiting}", {}) == {"kind": "done"}, "a request that waited is lost")
    votes = [cluster.vote("autumn", link).code for link in (links["2024-0002"], fay, links["2024-0004"])]
    promise(votes == [0, 0, 3], f"the old codes end with {votes} in the next vote")
