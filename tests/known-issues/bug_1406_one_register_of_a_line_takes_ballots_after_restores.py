"""K6. All bodies are replaced, and the new desk revokes a member. The old nodes are then restored. An organiser's backup from
before the change proposes other bodies, and the old nodes are asked to sign. In the control they are not restored.
"""

from rig import CONTROL, promises, within
from rig.stories import Suspect, warnings

with Suspect() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.copy("annual", "backup")
    old, second = cluster.names, cluster.new_bodies("federation-2", 5)
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    cluster.pass_roll("autumn", second, old[:4])
    cluster.desk("annual", "revoke", "5")
    for name in old:
        cluster.stop(name)
    if not CONTROL:
        cluster.wipe(old)

    third = cluster.new_bodies("federation-3", 9)
    cluster.later("rival", "backup", "federation-3", open="in 70m", cutoff="in 5h")
    said = cluster.run("propose", cwd="rival", say="yes\nyes\n")
    print("propose:", said.code, warnings(said))
    if said.code == 0:
        cluster.approve(cluster.round_of("rival"), third)
        for name in old[:4]:
            signed = cluster.hand_over(name, "backup")
            print(name, signed.code, warnings(signed), signed.text[-300:])
    if said.code == 0 and within(20, lambda: cluster.has_started("rival", third[0])):
        cluster.skip(4400)
        cluster.await_vote("autumn", second)
        cluster.await_vote("rival", third)
        promises(
            (not (cluster.counts("autumn", links["1"]) and cluster.counts("rival", links["1"])), "one code has a receipt on two registers of one line"),
            (not cluster.counts("rival", links["5"]), "a code whose revocation was confirmed has a receipt"),
        )
