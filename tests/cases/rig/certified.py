"""Nodes with certificates from an authority of the case's own, which the nodes and the commands trust."""

import os
import re
import signal
import subprocess
import time

from rig import ROOT
from rig.operator import Bodies

KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
AUTHORITY = "[ca]\ndefault_ca=d\n[d]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\nunique_subject=no\ndefault_md=sha256\npolicy=p\n"


class WithTls(Bodies):
    def __init__(self, has_nginx=False):
        super().__init__()
        self.has_nginx = has_nginx
        (self.dir / "index").touch()
        (self.dir / "ca.cnf").write_text(AUTHORITY + "copy_extensions=copy\n[p]\ncommonName=supplied\n")
        self.openssl(f"req -x509 {KEY} -subj /CN=ca -keyout ca.key -out ca.pem")
        self.request("IP:127.0.0.1")
        self.issue(time.time() + 86400)
        os.environ["SSL_CERT_FILE"], self.proxies = str(self.dir / "ca.pem"), []

    def openssl(self, line):
        subprocess.run(["openssl", *line.split()], cwd=self.dir, check=True, capture_output=True)

    def request(self, name):
        self.openssl(f"req {KEY} -subj /CN=node -addext subjectAltName={name} -keyout privkey.pem -out node.csr")

    def issue(self, until_s):
        start, end = (time.strftime("%Y%m%d%H%M%SZ", time.gmtime(it)) for it in (time.time() - 3600, until_s))
        self.openssl(f"ca -batch -notext -config ca.cnf -cert ca.pem -keyfile ca.key -in node.csr -out fullchain.pem -startdate {start} -enddate {end}")

    def renew(self, until_s):
        self.issue(until_s)
        for process in self.proxies or self.running.values():
            process.send_signal(signal.SIGHUP)

    def place(self, name, http):
        if not self.has_nginx:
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
