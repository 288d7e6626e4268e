"""A renewal replaces a node's certificate and not its key, and the node is later restarted."""

import subprocess

from rig import promise, until, within
from rig.cluster import Cluster


def issue(folder, key):
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -out fullchain.pem -keyout"
    subprocess.run([*command.split(), key], cwd=folder, check=True, capture_output=True)


class WithTls(Cluster):
    def place(self, name, http):
        if name != "n0":
            return super().place(name, http)
        issue(self.dir, "privkey.pem")
        self.urls[name] = f"https://{http}"
        return ["--host", "127.0.0.1", "--url", self.urls[name], "--tls-certificate", "fullchain.pem", "--tls-key", "privkey.pem"]


with WithTls() as cluster:
    cluster.open_round("vote")
    issue(cluster.dir, "forgotten.pem")
    cluster.stop("n0")
    until("n0 to be missed", lambda: 0 in cluster.status("n1", "vote").get("absent", []))
    cluster.launch("n0")
    has_exited = lambda: cluster.running["n0"].poll() is not None
    until("n0 to return or exit", lambda: has_exited() or 0 not in cluster.status("n1", "vote").get("absent", [0]))
    assert not has_exited() or "for TLS" in cluster.log("n0").splitlines()[-1], cluster.log("n0")
    promise(not has_exited(), "a node whose certificate cannot be used does not start, so it neither votes nor mixes")
    (cluster.dir / "forgotten.pem").rename(cluster.dir / "privkey.pem")
    promise(within(60, lambda: cluster.get("n0", "/healthz") is not None), "the node does not take up the mended files by itself")
