"""A node stands behind deploy/nginx.conf on its own machine, set up as that file says. Its operator reads the metrics there, as the guide says.

In the control the node ends TLS itself.
"""

import subprocess

from rig import CONTROL, ROOT, promise, until
from rig.cluster import Cluster

HOST = "192.0.2.1"
subprocess.run(["ip", "address", "add", HOST, "dev", "lo"], check=True)


class Public(Cluster):
    def make_node(self, name, number, is_witness=False):
        super().make_node(name, number, is_witness)
        if name == "n0" and not CONTROL:
            with open(self.dir / "n0/node.toml", "a") as settings:
                settings.write('\n[port]\nproxies = ["127.0.0.1/32"]\n')

    def place(self, name, http):
        if name != "n0":
            return super().place(name, http)
        certify = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=x -out fullchain.pem -keyout privkey.pem"
        subprocess.run(certify.split(), cwd=self.dir, check=True, capture_output=True)
        self.urls[name] = f"https://{HOST}"
        if CONTROL:
            return ["--host", HOST, "--tls-certificate", "fullchain.pem", "--tls-key", "privkey.pem"]
        site = (ROOT / "deploy/nginx.conf").read_text().replace("/etc/parmix", str(self.dir)).replace("/var/cache", str(self.dir))
        scratch = "".join(f"{kind}_temp_path {self.dir}/{kind};" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
        (self.dir / "main.conf").write_text(f"user root; daemon off; pid {self.dir}/pid; events {{}} http {{ {scratch}\n{site} }}")
        subprocess.Popen(["nginx", "-e", self.dir / "errors", "-c", self.dir / "main.conf"])
        return ["--host", HOST, "--proxy", "127.0.0.1:8080"]


with Public() as cluster:
    until("n0 to be ready", lambda: cluster.get("n0", "/readyz"))
    if not CONTROL:
        inner = "http://127.0.0.1:8080"
        assert f"{inner}/metrics" in (ROOT / "docs/operator.md").read_text(), "the guide has changed"
        cluster.urls["n0"] = inner
    status, body = cluster.ask("n0", "/metrics")
    promise(status == 200, f"the node's own machine gets {status}: {body[:200]}")
