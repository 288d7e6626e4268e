"""Two namesakes are on the board, and the hall has neither on file, as after a race whose answers were lost. Nobody revokes the
later one, and the hall's next export has that spelling. In the control it is revoked, as the repeated addition asks.

2024-316 is such a slot with no email address. Two are true members: 2024-0317 came after a slip that was revoked, and 2024-0318
before its namesake."""

from rig import CONTROL, promises
from rig.console import Console, change, rows, set_up_mail
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp

MEMBERS = "id,name,email\n" + "".join(f"2024-000{n},Member {n},m{n}@m.test\n" for n in range(1, 9))
LATE = "2024-315,Eve,eve@m.test\n2024-316,Fay,\n2024-0318,Hal,hal@m.test\n2024-0317,Gus,gus@m.test\n"

with Bodies() as cluster:
    cluster.open_round("vote", members=MEMBERS, more=AT_ONCE + "late_members = 12\n")
    cluster.copy("vote", "hall")
    cluster.copy("vote", "annex")
    for first, later in ("2024-0315", "2024-315"), ("2024-0316", "2024-316"), ("2024-0318", "2024-318"):
        change(cluster, "vote", "add", first)
        change(cluster, "annex", "add", later, "--other-person")
        if CONTROL:
            change(cluster, "hall", "revoke", later)
    change(cluster, "vote", "add", "2024-317")
    change(cluster, "vote", "revoke", "2024-317")
    change(cluster, "vote", "add", "2024-0317", "--other-person")
    smtp = Smtp()
    for desk in "hall", "annex":
        (cluster.dir / desk / "members.csv").write_text(MEMBERS + LATE)
        set_up_mail(cluster, desk)

    for kind in [], ["--reminder", "1"], ["--again", "2024-315"], ["--again", "2024-316"]:
        print(cluster.run("mail", *kind, cwd="hall"))
    named = {row["id"] for row in rows(cluster.dir / "hall/not-mailed.csv") if "added after" in row["why"]}
    console = Console(cluster)
    clerk = console.add("clerk")
    print(console.settle(clerk, "hall", kind="address", id="2024-315", cells={"email": "new@m.test"}))
    resent = clerk.ok("POST", "votes/hall/desk/resend", {"id": "2024-315"})
    assert smtp.to("m1@m.test")
    is_mailed = bool(smtp.to("eve@m.test") or smtp.to("new@m.test"))
    print(cluster.run("mail", "--again", "2024-315", cwd="annex"))
    promises(
        (not is_mailed, "the later namesake is mailed a code"),
        (resent["kind"] == "refused", f"the console sends it: {resent}"),
        (not list((cluster.dir / "hall").glob("letters-by-post*")), "the later namesake gets a letter"),
        (CONTROL or named == {"2024-315", "2024-316"}, f"not-mailed.csv names {named}"),
        (len(smtp.to("hal@m.test")) == len(smtp.to("gus@m.test")) == 2, "a true late member lacks a code or a reminder"),
        (CONTROL or smtp.to("eve@m.test"), "the desk that confirmed another person cannot send their code"),
    )
