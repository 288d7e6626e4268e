"""The server's certificate is what `openssl req -x509` makes, and `certificates` names it. In the control it has CA:FALSE."""

import ssl
import subprocess

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import members
from rig.smtp import MAIL_PORT, Smtp


def certify(folder, name, *more):
    request = f"openssl req -x509 -noenc -subj /CN={name} -out {name}.pem -keyout {name}.key"
    subprocess.run([*request.split(), *more], cwd=folder, check=True, capture_output=True)


with Cluster() as cluster:
    flag = ["-addext", "basicConstraints=CA:FALSE"] if CONTROL else []
    certify(cluster.dir, "localhost", "-newkey", "rsa:2048", "-addext", "subjectAltName=DNS:localhost", *flag)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(cluster.dir / "localhost.pem", cluster.dir / "localhost.key")

    class Secure(Smtp):
        def get_request(self):
            caller, address = self.socket.accept()
            return tls.wrap_socket(caller, server_side=True), address

    server = Secure()
    cluster.open_round("vote", members=members(3))
    (cluster.dir / "vote/mail.toml").write_text(
        f'server = "localhost"\nport = {MAIL_PORT}\nsecurity = "tls"\nfrom = "vote@union.test"\ncertificates = "{cluster.dir}/localhost.pem"\n'
    )
    said = cluster.run("mail", cwd="vote")
    promise(len(server.mails) == 3 or "CA:FALSE" in said.err, f"it advises what has been done: {said.err.strip()}")
