"""Two of four servers are replaced and stop. The nodes that stay are restored one at a time, each once all are ready.
In the control they only restart."""

from rig import CONTROL, promise, until, within
from rig.life import Life
from rig.operator import Bodies


class Both(Bodies, Life):
    pass

with Both() as c:
    first, links = c.hold("annual")
    c.await_retirement(first)
    c.make_node("n5", 5)
    c.make_node("n6", 6)
    names = ["n0", "n1", "n5", "n6", "n4"]
    federation = c.make_federation("federation-2", names[:4], names[4:])
    for name in names:
        c.rejoin(name, "federation-2", federation)
    c.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    second = c.propose("autumn")
    c.approve(second, names)
    c.ok("hand-over", "n2", "--to", "annual/successor.json", say="yes\n")
    until("the successor to start", lambda: c.get("n5", c.path("autumn") + "/v1/key"))
    c.stop("n2")
    c.stop("n3")
    c.await_readiness()

    def has(name):
        return bool(c.get(name, c.path("annual") + "/v1/record.tar"))

    stay = ["n0", "n1", "n4"]
    until("the records", lambda: all(map(has, stay)))
    for name in stay:
        if CONTROL:
            c.stop(name), c.start(name)
        else:
            c.lose_disk(name, second)
        is_ready = within(60, lambda: all(c.get(it, "/readyz") for it in c.running))
        within(25, lambda name=name: has(name))
        print(name, c.ask(name, "/readyz"), "the old record is served by", [it for it in c.running if has(it)])
        if not is_ready:
            break
        if not has(name):
            print("  by hand:", c.run("approve", name, "--round", c.register("annual"), say="yes\n"))
    promise(any(map(has, c.running)), "all nodes were ready before each restore, and none has the earlier vote's record any more")
