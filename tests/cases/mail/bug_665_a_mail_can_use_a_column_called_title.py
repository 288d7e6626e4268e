"""The list has a column "Title", for Dr or Ms, and the mail greets by it. The control calls it "Honorific"."""

import email
import email.policy
import socketserver
import threading

from rig import CONTROL, promise
from rig.cluster import Cluster

COLUMN, MAILS = "Honorific" if CONTROL else "Title", []


class Sink(socketserver.StreamRequestHandler):
    def handle(self):
        self.wfile.write(b"220 sink\r\n")
        for line in self.rfile:
            if line.upper().startswith(b"DATA"):
                self.wfile.write(b"354 go on\r\n")
                text = b"".join(iter(self.rfile.readline, b".\r\n"))
                MAILS.append(email.message_from_bytes(text, policy=email.policy.default).get_content())
            self.wfile.write(b"221 bye\r\n" if line.upper().startswith(b"QUIT") else b"250 ok\r\n")


sink = socketserver.ThreadingTCPServer(("127.0.0.1", 2525), Sink)
sink.daemon_threads = True
threading.Thread(target=sink.serve_forever, daemon=True).start()
with Cluster() as cluster:
    rows = "".join(f"{100 + 7 * n},Dr,Berg,m{n}@example.org\n" for n in range(4))
    cluster.open_round("vote", members=f"id,{COLUMN},name,email\n{rows}")
    (cluster.dir / "vote/mail.toml").write_text('server = "127.0.0.1"\nport = 2525\nsecurity = "none"\nfrom = "vote@example.org"\n')
    (cluster.dir / "vote/mail.txt").write_text("Subject: Your vote\n\nDear {{ %s }} {{ name }},\n{{ link }}\n" % COLUMN.lower())
    said = cluster.run("mail", cwd="vote", say="yes\n")
    assert MAILS or not CONTROL, said
    greetings = {mail.splitlines()[0] for mail in MAILS}
    promise(greetings <= {"Dear Dr Berg,"} or "title" in said.text.lower(), f"with no warning, every mail begins {greetings}")
