"""A cluster whose first node ends TLS itself, with a certificate whose dates a case chooses."""

import os
import subprocess
import time

from .cluster import Cluster

KEY = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
AUTHORITY = "[ca]\ndefault_ca=d\n[d]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\nunique_subject=no\ndefault_md=sha256\npolicy=p\n"


class WithTls(Cluster):
    def openssl(self, line):
        subprocess.run(["openssl", *line.split()], cwd=self.dir, check=True, capture_output=True)

    def issue(self, *days):
        start, end = (time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + it * 86400)) for it in days)
        self.openssl(f"ca -batch -notext -config ca.cnf -cert ca.pem -keyfile ca.key -in node.csr -out fullchain.pem -startdate {start} -enddate {end}")

    def place(self, name, http):
        if name != "n0":
            return super().place(name, http)
        (self.dir / "index").touch()
        (self.dir / "ca.cnf").write_text(AUTHORITY + "copy_extensions=copy\n[p]\ncommonName=supplied\n")
        self.openssl(f"req -x509 {KEY} -subj /CN=ca -keyout ca.key -out ca.pem")
        self.openssl(f"req {KEY} -subj /CN=node -addext subjectAltName=IP:127.0.0.1 -keyout privkey.pem -out node.csr")
        self.issue(-1, 89)
        os.environ["SSL_CERT_FILE"], self.urls[name] = str(self.dir / "ca.pem"), f"https://{http}"
        return ["--host", "127.0.0.1", "--url", self.urls[name], "--tls-certificate", "fullchain.pem", "--tls-key", "privkey.pem"]
