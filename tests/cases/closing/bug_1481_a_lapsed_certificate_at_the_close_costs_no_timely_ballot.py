"""The nodes end TLS themselves. Their certificates expire 6 s before the close, and are renewed 10 s after the cutoff.

A member casts 4 s before the close, and keeps trying. Ten minutes of allowance are left. In the control nothing expires.
With --nginx the same certificates expire in deploy/nginx.conf, and the servers wait.
"""

import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, ROOT, promise
from rig.operator import AT_ONCE, Bodies

NGINX = "--nginx" in sys.argv
KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
AUTHORITY = "[ca]\ndefault_ca=d\n[d]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\nunique_subject=no\ndefault_md=sha256\npolicy=p\n"


class WithTls(Bodies):
    def __init__(self):
        super().__init__()
        (self.dir / "index").touch()
        (self.dir / "ca.cnf").write_text(AUTHORITY + "copy_extensions=copy\n[p]\ncommonName=supplied\n")
        self.openssl(f"req -x509 {KEY} -subj /CN=ca -keyout ca.key -out ca.pem")
        self.openssl(f"req {KEY} -subj /CN=node -addext subjectAltName=IP:127.0.0.1 -keyout privkey.pem -out node.csr")
        self.issue(time.time() + 86400)
        os.environ["SSL_CERT_FILE"], self.proxies = str(self.dir / "ca.pem"), []

    def openssl(self, line):
        subprocess.run(["openssl", *line.split()], cwd=self.dir, check=True, capture_output=True)

    def issue(self, until_s):
        start, end = (time.strftime("%Y%m%d%H%M%SZ", time.gmtime(it)) for it in (time.time() - 3600, until_s))
        self.openssl(f"ca -batch -notext -config ca.cnf -cert ca.pem -keyfile ca.key -in node.csr -out fullchain.pem -startdate {start} -enddate {end}")

    def renew(self, until_s):
        self.issue(until_s)
        for process in self.proxies or self.running.values():
            process.send_signal(signal.SIGHUP)

    def place(self, name, http):
        if not NGINX:
            self.urls[name] = f"https://{http}"
            return ["--host", "127.0.0.1", "--url", self.urls[name], "--tls-certificate", "fullchain.pem", "--tls-key", "privkey.pem"]
        port, home = 4430 + int(name[1:]), self.dir / f"nginx-{name}"
        home.mkdir()
        site = re.sub(r".*listen \[::\].*\n", "", (ROOT / "deploy/nginx.conf").read_text()).replace("listen 443", f"listen {port}")
        site = site.replace("127.0.0.1:8080", http).replace("/etc/parmix", str(self.dir)).replace("/var/cache", str(home))
        scratch = "".join(f"{kind}_temp_path {home}/{kind};" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
        (home / "main.conf").write_text(f"user root; daemon off; pid {home}/pid; events {{}} http {{ {scratch}\n{site} }}")
        self.proxies.append(subprocess.Popen(["nginx", "-e", home / "errors", "-c", home / "main.conf"]))
        self.urls[name] = f"https://127.0.0.1:{port}"
        return super().place(name, http)


def wait_until(seconds):
    time.sleep(max(0, seconds - time.time()))


with WithTls() as cluster, ThreadPoolExecutor() as pool:
    _, links = cluster.open_round("annual", cutoff="in 50s", more=AT_ONCE + 'auto_extend = "10m"\nclosing_period = "10s"\nlatest_cutoff = "in 1h"')
    close, cutoff = (cluster.times("annual")[it] / 1000 for it in ("close_ms", "cutoff_ms"))
    cluster.cast("annual", [links["1"], links["2"]])
    cluster.renew(close + 86400 if CONTROL else close - 6)
    assert time.time() < close - 7, "the set-up was too slow"
    wait_until(close - 4)
    member = pool.submit(cluster.vote, "annual", links["3"])
    wait_until(close)
    ready = cluster.ask("n0", "/readyz")
    wait_until(cutoff + 10)
    cluster.renew(close + 86400)
    said = member.result()
    moved = cluster.status("n0", "annual")["cutoff_ms"] / 1000 - cutoff
    promise(CONTROL or NGINX or b"no valid TLS certificate" in ready[1], f"with a lapsed certificate, /readyz said {ready}")
    promise(said.code == 0, f"a ballot that was cast 4 s before the close is lost. The cutoff moved by {moved:.0f} s, and /readyz said {ready}: {said}")
