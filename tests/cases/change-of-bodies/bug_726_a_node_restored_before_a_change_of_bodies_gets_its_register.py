"""n0 loses its disk between two federations: it is restored from identity.backup, runs, and then joins the new one with the others.
In the control it is restored after it has joined."""

from rig import CONTROL, promise, until, within
from rig.life import Life
from rig.operator import Bodies


class Both(Bodies, Life):
    pass

with Both() as c:
    first, links = c.hold("annual")
    c.await_retirement(first)
    if not CONTROL:
        c.lose_disk("n0")
        until("the register", (c.dir / "n0/registers" / c.register("annual") / "register.json").exists)
    federation, names = c.second_federation()
    for name in names:
        c.rejoin(name, "federation-2", federation)
    c.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    second = c.propose("autumn")
    c.approve(second, names)
    print(c.run("hand-over", "n3", "--to", "annual/successor.json", say="yes\n").code)
    until("the successor to start", lambda: c.get("n5", c.path("autumn") + "/v1/key"), 60)
    if CONTROL:
        c.lose_disk("n0", second)
    has = within(40, lambda: c.get("n0", c.path("annual") + "/v1/record.tar"))
    print(c.ask("n0", "/readyz"), c.run("rounds", "n0"))
    if not has:
        print(c.run("approve", "n0", "--round", c.register("annual"), say="yes\n"))
        has = within(20, lambda: c.get("n0", c.path("annual") + "/v1/record.tar"))
    promise(has, "n0 is ready, and cannot get the earlier record, which three other nodes offer")
