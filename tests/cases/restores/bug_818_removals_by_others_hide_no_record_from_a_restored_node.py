"""After a vote, T + 1 servers and the witness remove the round and its register. The two others keep the record. These lose their
disks in turn, and each operator does what /readyz says until it passes. In the control only T servers have removed the register."""

import re
import time

from rig import CONTROL, promise, until, within
from rig.life import Life

with Life() as cluster:
    round, links = cluster.open_round("annual", more='approve_by = "in 0s"')
    cluster.cast("annual", list(links.values())[:3])
    cluster.close("annual")
    register, record = cluster.register("annual"), cluster.path("annual") + "/v1/record.tar"
    for name in cluster.names:
        until("its retirement", (cluster.dir / name / "rounds" / round / "retired").exists)
    for name in "n2", "n3", "n4":
        cluster.ok("retire", name, "--round", round, "--remove")
        if name == "n2" or not CONTROL:
            cluster.ok("retire", name, "--round", register, "--remove", "--unfinished")
    for name in "n0", "n1":
        cluster.lose_disk(name)
        time.sleep(15)

        def follow_advice(name=name):
            status, body = cluster.ask(name, "/readyz")
            for id in re.findall(r"run `parmix approve --round (\w+)`", body.decode()):
                cluster.run("approve", name, "--round", id, say="yes\n")
            return status == 200

        is_ready = within(20, follow_advice)
        losses = re.findall(r"^parmix_has_losses.*", cluster.get(name, "/metrics").decode(), re.M)
        print(name, cluster.ask(name, "/readyz"), "record:", cluster.ask(name, record)[0], losses)
        if not is_ready:
            break
    promise(within(10, lambda: any(cluster.get(it, record) for it in cluster.names)), "each restored node was ready, and no node has the record")
