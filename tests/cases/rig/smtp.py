"""Two mail servers on loopback: one that a case scripts, and Exim."""

import email
import email.policy
import os
import re
import shutil
import socketserver
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

from . import TOOLS, need_another_user, until

MAIL_PORT = 2525


class Mail:
    def __init__(self, to, data):
        message = email.message_from_bytes(data, policy=email.policy.default)
        self.to, self.data, self.subject, self.body = to, data, message["subject"], message.get_content()
        link = re.search(r"https?://\S+#\S+", self.body)
        self.link = link and link[0]


class Smtp(socketserver.ThreadingTCPServer):
    """A mail server on loopback that keeps what it takes in `mails`.

    `on_recipient(address)` may return a refusal. `on_taken(mail)` runs once a mail is kept, and before the server says so.
    """

    allow_reuse_address = daemon_threads = True

    def __init__(self, on_recipient=lambda address: None, on_taken=lambda mail: None, port=MAIL_PORT):
        self.mails, self.on_recipient, self.on_taken = [], on_recipient, on_taken
        super().__init__(("127.0.0.1", port), Talk)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def to(self, address):
        return [mail for mail in self.mails if mail.to == address]

    def handle_error(self, *where):
        if not isinstance(sys.exc_info()[1], ConnectionError):
            super().handle_error(*where)


class Talk(socketserver.StreamRequestHandler):
    def say(self, line):
        self.wfile.write(line.encode("latin-1") + b"\r\n")

    def handle(self):
        self.say("220 mail.test ESMTP")
        taken = []
        for line in self.rfile:
            verb = line[:4].upper()
            if verb == b"QUIT":
                return self.say("221 Goodbye")
            if verb == b"RCPT":
                address = re.search("<(.*)>", line.decode())[1]
                refusal = self.server.on_recipient(address)
                taken += [] if refusal else [address]
                self.say(refusal or "250 OK")
            elif verb == b"DATA":
                self.say("354 Go on")
                data = b""
                while (line := self.rfile.readline()) != b".\r\n":
                    if not line:
                        return
                    data += line.removeprefix(b".")
                for address in taken:
                    self.server.mails.append(mail := Mail(address, data))
                    self.server.on_taken(mail)
                self.say("250 Queued")
            else:
                taken = []
                self.say("250 mail.test")


class Exim:
    """Debian's Exim on loopback, with its own defaults. It only queues. `recipient` and `text` are its rules."""

    def __init__(self, recipient, text="accept", more=""):
        need_another_user()
        self.dir = folder = Path(tempfile.mkdtemp())
        folder.parent.chmod(0o755)
        shutil.copy(TOOLS / "exim/usr/sbin/exim4", folder / "exim")
        (folder / "exim.conf").write_text(
            f"FOLDER = {folder}\nprimary_hostname = mail.test\nexim_path = FOLDER/exim\nspool_directory = FOLDER/spool\n"
            "log_file_path = FOLDER/%slog\npid_file_path = FOLDER/pid\nlog_selector = +received_recipients\n"
            "keep_environment = LD_PRELOAD : NSS_WRAPPER_PASSWD : NSS_WRAPPER_GROUP\n"
            f"local_interfaces = 127.0.0.1\ndaemon_smtp_ports = {MAIL_PORT}\ndisable_ipv6\ntls_advertise_hosts =\n"
            "notifier_socket =\nqueue_only\ncheck_spool_space = 0\ncheck_log_space = 0\n"
            f"acl_smtp_rcpt = recipient\nacl_smtp_data = text\nbegin acl\nrecipient:\n{recipient}\ntext:\n{text}\n{more}\n"
        )
        # Exim does not work as root, and looks up its user by name.
        user, group = 65534, 65534
        (folder / "passwd").write_text(f"Debian-exim:x:{user}:{group}::/:/bin/false\n")
        (folder / "group").write_text(f"Debian-exim:x:{group}:\n")
        for path in folder, *folder.iterdir():
            os.chown(path, user, group)
        wrapped = {"LD_PRELOAD": "libnss_wrapper.so", "NSS_WRAPPER_PASSWD": folder / "passwd", "NSS_WRAPPER_GROUP": folder / "group"}
        command = [folder / "exim", "-C", folder / "exim.conf", "-bdf"]
        self.process = subprocess.Popen(command, cwd=folder, env=wrapped, user=user, group=group, stdin=subprocess.DEVNULL)
        until("Exim to listen", lambda: "daemon started" in self.log(), 30)

    def log(self):
        path = self.dir / "mainlog"
        return path.read_text(errors="replace") if path.exists() else ""

    def taken(self):
        """The address of each mail in its queue."""
        return re.findall(r" <= .* for (\S+)$", self.log(), re.M)
