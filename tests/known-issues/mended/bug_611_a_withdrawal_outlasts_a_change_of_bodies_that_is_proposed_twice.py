"""Ann withdraws. The vote is aborted, and proposed again without her, with other bodies. A slip is corrected. Another desk
reissues a code, so the change of bodies is proposed once more. A last correction has Ann again.

In the control there is no slip.
"""

import json
import re

from rig import CONTROL, promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h", tail='[[question]]\ntitle = "Chair"\noptions = ["Ann", "Bo", "Cy"]\nseats = 1\n')
    cluster.approve(aborted := cluster.propose("autumn"))
    until("the withdrawal", lambda: cluster.run("withdraw", "Ann", cwd="autumn", say="yes\n").code == 0)
    cluster.edit("autumn", '"Ann", ', "")
    cluster.copy("annual", "hall")
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness()
    cluster.edit("autumn", "../federation", "../federation-2")

    def propose():
        said, round = cluster.ok("propose", cwd="autumn", say="yes\nyes\n"), cluster.round_of("autumn")
        manifest = json.loads((cluster.dir / "autumn/manifest.json").read_text())
        print(f"{round:.8} follows {manifest.get('follows')!s:.8} on {manifest['register']:.8}", re.findall(r".*Type yes", said.text))
        return round

    print(f"{aborted:.8} has the withdrawal")
    propose()
    if not CONTROL:
        cluster.edit("autumn", "the agreement", "the new agreement")
        propose()
    cluster.ok("issuer", "reissue", "9", cwd="hall")
    propose()
    cluster.edit("autumn", '"Bo", ', '"Ann", "Bo", ')
    print(str(said := cluster.run("propose", cwd="autumn", say="yes\nyes\n"))[:300])
    if said.code == 0:
        rerun = cluster.round_of("autumn")
        print([cluster.run("approve", name, "--round", rerun, say="yes\n").code for name in names])
        within(40, lambda: cluster.get("n0", cluster.path("autumn") + "/v1/key"))
        cluster.skip(4400)
        is_cast = within(20, lambda: cluster.vote("autumn", links["1"], "--answer", "Ann", "--round", rerun, "--patience", 10).code == 0)
        promise(not is_cast, "a candidate who has withdrawn stands again, and gets a vote")
