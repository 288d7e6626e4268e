"""Behind deploy/nginx.conf. Just after a node has checked its blobs, its disk changes a bit in each, with no change of date. A reader asks.

The node then finds the damage, and mends it. In the control nothing is damaged.
"""

import os
import subprocess

from rig import CONTROL, ROOT, promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    certify = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=x -out fullchain.pem -keyout privkey.pem"
    subprocess.run(certify.split(), cwd=cluster.dir, check=True, capture_output=True)
    site = (ROOT / "deploy/nginx.conf").read_text().replace("127.0.0.1:8080", cluster.urls["n0"].removeprefix("http://"))
    site = site.replace("/etc/parmix", str(cluster.dir)).replace("/var/cache", str(cluster.dir))
    scratch = "".join(f"{kind}_temp_path {cluster.dir}/{kind};" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
    (cluster.dir / "main.conf").write_text(f"user root; daemon off; pid {cluster.dir}/pid; events {{}} http {{ {scratch}\n{site} }}")
    subprocess.Popen(["nginx", "-e", cluster.dir / "errors", "-c", cluster.dir / "main.conf"])
    cluster.urls["nginx"] = "https://127.0.0.1"
    until("nginx", lambda: cluster.get("nginx", "/healthz"))

    round, _ = cluster.hold("vote")
    cluster.await_retirement(round)
    cluster.ok("finish", cwd="vote")
    blobs = {file.name: file.read_bytes() for file in (cluster.dir / "vote/record/blobs").iterdir()}

    def wrong_at(name):
        return [digest[:12] for digest, right in blobs.items() if cluster.get(name, f"{cluster.path('vote')}/v1/blobs/{digest}") != right]

    until("n0 to serve every blob", lambda: not wrong_at("n0"))
    for digest, right in {} if CONTROL else blobs.items():
        file = cluster.dir / "n0/rounds" / round / "data/blobs" / digest
        before = file.stat()
        with open(file, "r+b") as opened:
            opened.write(bytes([right[0] ^ 1]))
        os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
    wrong_at("nginx")
    until("n0 to mend its blobs", lambda: not wrong_at("n0"), 120, 1)
    promise(within(15, lambda: not wrong_at("nginx"), 1), f"the node has mended its blobs, and its public URL still serves these wrong: {wrong_at('nginx')}")
