"""Each server names a proxy. Members reach all, but none reaches its own public address, as behind many routers. In the control they do."""

import subprocess

from rig import CONTROL, promise
from rig.cluster import FIRST_PORT
from rig.operator import AT_ONCE, Bodies

GROUP = 4242


class BehindRouters(Bodies):
    def make_node(self, name, number, is_witness=False):
        super().make_node(name, number, is_witness)
        with open(self.dir / name / "node.toml", "a") as settings:
            settings.write('\n[port]\nproxies = ["127.0.0.2/32"]\n')

    def launch(self, name, before=()):
        super().launch(name, ["setpriv", f"--regid={GROUP}", "--clear-groups"])


if not CONTROL:
    ports = ", ".join(str(FIRST_PORT + 3 * number + 2) for number in range(5))
    rule = f"meta skgid {GROUP} tcp dport {{ {ports} }} drop;"
    subprocess.run(["nft", "-f", "-"], input=f"table ip router {{ chain out {{ type filter hook output priority 0; {rule} }}; }}\n", text=True, check=True)

with BehindRouters() as cluster:
    _, links = cluster.open_round("vote", cutoff="in 60s", more=AT_ONCE + 'auto_extend = "30m"')
    cluster.cast("vote", list(links.values())[:3])
    promise(not cluster.moves_its_cutoff("vote"), "the cutoff moved, though every member could reach every server")
