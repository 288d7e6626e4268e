"""A node's certificate has ten minutes left, and a vote closes in an hour. The files are renewed, and nobody reloads the node.

In the control the node is reloaded.
"""

import os
import re
import signal
import ssl
import subprocess
import time

from rig import CONTROL, promise
from rig.cluster import Cluster

KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
AUTHORITY = "[ca]\ndefault_ca=d\n[d]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\nunique_subject=no\ndefault_md=sha256\npolicy=p\n"


class WithTls(Cluster):
    def openssl(self, line, given=""):
        return subprocess.run(["openssl", *line.split()], cwd=self.dir, check=True, capture_output=True, text=True, input=given).stdout

    def issue(self, days_old, seconds_left):
        start, end = (time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + it)) for it in (-days_old * 86400, seconds_left))
        self.openssl(f"ca -batch -notext -config ca.cnf -cert ca.pem -keyfile ca.key -in node.csr -out fullchain.pem -startdate {start} -enddate {end}")

    def place(self, name, http):
        if name != "n0":
            return super().place(name, http)
        (self.dir / "index").touch()
        (self.dir / "ca.cnf").write_text(AUTHORITY + "copy_extensions=copy\n[p]\ncommonName=supplied\n")
        self.openssl(f"req -x509 {KEY} -subj /CN=ca -keyout ca.key -out ca.pem")
        self.openssl(f"req {KEY} -subj /CN=node -addext subjectAltName=IP:127.0.0.1 -keyout privkey.pem -out node.csr")
        self.issue(90, 600)
        os.environ["SSL_CERT_FILE"], self.urls[name] = str(self.dir / "ca.pem"), f"https://{http}"
        return ["--host", "127.0.0.1", "--url", self.urls[name], "--tls-certificate", "fullchain.pem", "--tls-key", "privkey.pem"]


with WithTls() as cluster:
    cluster.open_round("vote")
    cluster.issue(1, 89 * 86400)
    if CONTROL:
        cluster.running["n0"].send_signal(signal.SIGHUP)
    time.sleep(10)
    lines = [line for line in cluster.run("preflight", "n0").out.splitlines() if re.match(r"\S+\s+(tls|ports) ", line)]
    served = cluster.openssl("x509 -noout -enddate", ssl.get_server_certificate(("127.0.0.1", 20002))).strip().split("=")[1]
    left_s = ssl.cert_time_to_seconds(served) - time.time()
    promise(left_s > 3600 or not all(line.startswith("ok") for line in lines), f"the served certificate ends in {left_s:.0f} s, and preflight says {lines}")
