"""864. A later vote is held, and its motion is carried. Three of the five old nodes then stop for good, and all bodies are replaced.
The vote's folder comes from a backup of the day of its proposal. In the control the old nodes still run.
"""

from rig import CONTROL, promise, until
from rig.stories import Suspect, warnings


def outcome(folder):
    said = cluster.ok("finish", cwd=folder)
    return [line.strip() for line in said.out.splitlines() if "arried" in line.lower() or "lost" in line.lower()]


with Suspect() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 2h")
    cluster.approve(held := cluster.propose("autumn"))
    cluster.copy("autumn", "backup")
    until("the key", lambda: cluster.has_started("autumn"))
    cluster.skip(4400)
    cluster.await_opening("autumn")
    cluster.cast("autumn", list(links.values())[:3], "--round", held)
    cluster.close("autumn", 7500)
    before = outcome("autumn")
    cluster.await_retirement(held)

    names = cluster.new_bodies("federation-2", 5)
    for name in [] if CONTROL else ["n0", "n1", "n2"]:
        cluster.stop(name)
    for old, new in ("../federation", "../federation-2"), ("in 2h", "in 4h"), ("in 70m", "in 3h"):
        cluster.edit("backup", old, new)
    said = cluster.run("propose", cwd="backup", say="yes\nyes\n")
    print("propose:", said.code, warnings(said), said.err[-400:])
    if said.code == 0:
        again = cluster.round_of("backup")
        for name in names:
            until("the proposal", (cluster.dir / name / "rounds" / again / "manifest.json").exists)
            print(name, "approves:", warnings(cluster.ok("approve", name, "--round", again, say="yes\n")))
        for name in "n0", "n1", "n3", "n4":
            signed = cluster.hand_over(name)
            print(name, "signs:", signed.code, warnings(signed))
        until("the successor to start", lambda: cluster.has_started("backup", names[0]), 60)
        cluster.skip(11000)
        cluster.await_vote("backup", names)
        for link in list(links.values())[:3]:
            assert cluster.vote("backup", link, "--round", again, answer="No").code == 0
        cluster.skip(14700)
        promise(False, f"one vote has two results that verify: {before}, and then {outcome('backup')}")
