"""Between votes a node loses its disk, and its operator does what `restore` says. It must not be ready until it has caught up.

For a while it can reach its peers' news and no board, as behind a new machine's firewall.
"""

import subprocess
import time

from rig import promise, until, within
from rig.life import Life

FIREWALL = """add table ip new; add chain ip new out { type filter hook output priority 0; };
add rule ip new out tcp dport { 20000, 20003, 20006, 20009, 20012 } tcp flags == syn drop"""

with Life() as cluster:
    round, links = cluster.open_round("annual", members=4, more='approve_by = "in 0s"')
    register = cluster.register("annual")
    cluster.cast("annual", links.values())
    cluster.close("annual")
    cluster.await_standing(register, round, "retired")

    def check(is_back):
        promise(bool(cluster.get("n0", "/readyz")) == is_back, f"/readyz says {cluster.ask('n0', '/readyz')}")
        said = cluster.run("preflight", "n0").out
        promise((f"ready    register {register[:12]}" in said) != is_back, f"preflight does not agree with /readyz: {said}")
        sample = f'parmix_register_ready{{register="{register[:12]}"}} {int(is_back)}'
        promise(sample.encode() in cluster.get("n0", "/metrics"), "the metrics do not agree with /readyz")

    subprocess.run(["nft", FIREWALL], check=True)
    cluster.lose_disk("n0")
    until("the register", (cluster.dir / "n0/registers" / register / "register.json").exists)
    time.sleep(15)
    assert not cluster.board(register, "n0").get("caught_up")
    check(is_back=False)

    subprocess.run(["nft", "delete table ip new"], check=True)
    promise(within(90, lambda: cluster.board(register, "n0").get("caught_up")), "the restored node needs a second approval")
    until("its readiness", lambda: cluster.get("n0", "/readyz"))
    check(is_back=True)
