"""chrony is synchronised with NTS. Its chronyc gives up root, as 4.8 and later can. In the control it is an older one."""

import re
import socket
import subprocess
import threading
from pathlib import Path

from rig import CONTROL, ROOT, need_another_user, promise, until
from rig.cluster import Cluster

TRACKING = "C0000202,192.0.2.2,4,1799414452.299545416,-0.000008256,-0.000000052,0.000002734,0.046,-0.003,0.350,0.000020759,0.000001877,0.8,Normal"
SELECTED = "*,192.0.2.2,Y,-,-,-,-,-,-,-,-,-,-,0,1.0,-0.000010782,0.000011039,Normal"


class Real(Cluster):
    """One node has an address beyond loopback, so its rounds need authenticated time."""

    def __enter__(self):
        subprocess.run("ip address add 192.0.2.1 dev lo".split(), check=True)
        return super().__enter__()

    def place(self, name, http):
        return ["--host", "192.0.2.1" if name == "n3" else "127.0.0.1", "--url", self.urls[name], "--proxy", http]


class TimeSocket:
    """Plays parmix-time.socket, with the command and the capabilities of its service. `chronyc` is a stand-in.

    With a `user` it acts as 4.8 and later do when built with one: as root it first becomes that user, unless told `-u root`.
    With none it acts as 4.7 and earlier, which know no `-u`. It needs root, and a /run of its own.
    """

    def __init__(self, user):
        subprocess.run("mount -t tmpfs none /run".split(), check=True)
        self.user, self.folder = user, Path("/run/stand-in")
        self.folder.mkdir(0o755)
        listener = socket.socket(socket.AF_UNIX)
        listener.bind("/run/parmix-time.sock")
        listener.listen()
        threading.Thread(target=self.serve, args=[listener], daemon=True).start()

    def serve(self, listener):
        unit = (ROOT / "deploy/parmix-time@.service").read_text()
        bounds = re.findall(r"CAP_(\w+)", re.search(r"^CapabilityBoundingSet=(.*)", unit, re.M)[1])
        allowed = ",".join(["-all", *(f"+{it.lower()}" for it in bounds)])
        command = re.search(r"^ExecStart=-?(.*)", unit, re.M)[1]
        while True:
            with listener.accept()[0] as caller:
                become = f"setpriv --clear-groups --regid={self.user} --reuid={self.user} true || exit 1" if self.user else ":"
                told = ":" if self.user else "exit 1"
                (self.folder / "chronyc").write_text(
                    f'#!/bin/sh\ncase " $* " in *" -u root "*) {told};; *) {become};; esac\necho "{TRACKING}"\necho "{SELECTED}"\n'
                )
                (self.folder / "chronyc").chmod(0o755)
                path = {"PATH": f"{self.folder}:/usr/bin:/bin"}
                subprocess.run(["setpriv", "--no-new-privs", f"--bounding-set={allowed}", "sh", "-c", command], stdout=caller, env=path)


need_another_user()
TimeSocket(user=None if CONTROL else 65534)
with Real() as cluster:
    cluster.new("vote")
    round = cluster.propose("vote")
    until("the proposal", (cluster.dir / "n0/rounds" / round / "manifest.json").exists)
    said = cluster.run("approve", "n0", "--round", round, say="yes\n")
    promise(said.code == 0, f"a body with authenticated time cannot approve: {said.err.strip()}")
