"""One node has an address beyond loopback, so the round is real. A stand-in for `chronyc` says what the daemon does."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from rig import promise, until, within
from rig.cluster import Cluster

HOST = "192.0.2.1"
TRACKING = "C0000202,192.0.2.2,4,1799414452.299545416,-0.000008256,-0.000000052,0.000002734,0.046,-0.003,0.350,0.000020759,0.000001877,0.8,Normal"
SOURCE = "{},192.0.2.2,{},-,-,-,-,-,-,-,-,-,-,0,1.0,-0.000010782,0.000011039,Normal"

subprocess.run(["ip", "address", "add", HOST, "dev", "lo"], check=True)
programs = Path(tempfile.mkdtemp())
os.environ["PATH"] = f"{programs}:{os.environ['PATH']}"
# The machine may run a real chrony, and answer at the package's socket.
subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)


def chrony_says(state, is_authenticated):
    (programs / "draft").write_text(f"#!/bin/sh\necho '{TRACKING}'\necho '{SOURCE.format(state, is_authenticated)}'\n")
    (programs / "draft").chmod(0o755)
    (programs / "draft").rename(programs / "chronyc")


class Real(Cluster):
    def place(self, name, http):
        return ["--host", HOST if name == "n3" else "127.0.0.1", "--url", self.urls[name], "--proxy", http]


chrony_says("*", "Y")
with Real() as cluster:
    cluster.new("vote")
    round = cluster.propose("vote")
    until("n0 to hold the proposal", (cluster.dir / "n0/rounds" / round / "manifest.json").exists)
    for state, is_authenticated, why in ("S", "Y", "not synchronised"), ("*", "N", "without NTS"):
        chrony_says(state, is_authenticated)
        said = cluster.run("approve", "n0", "--round", round, say="yes\n")
        is_approved = (cluster.dir / "n0/rounds" / round / "approved").exists()
        promise(not is_approved and said.code == 1 and why in said.text, f"a round was approved with a source that is {why}: {said}")
        promise("FAIL  time" in cluster.run("preflight", "n0").out, "preflight passes the time")

    settings = cluster.dir / "n0/node.toml"
    settings.write_text('time_source = "PTP from the hypervisor"\n' + settings.read_text())
    cluster.approve(round, ["n0"])
    chrony_says("*", "Y")
    cluster.approve(round, cluster.names[1:])
    links = cluster.invite("vote")
    assert not until("n1 to run the round", lambda: cluster.status("n1", "vote"))["time_unauthenticated"]

    chrony_says("S", "Y")
    promise(within(90, lambda: cluster.status("n1", "vote")["time_unauthenticated"]), "a node that lost its source raises no alarm")
    promise(cluster.vote("vote", links["1"]).code == 0, "the loss of a time source stopped intake")

    cluster.stop("n2")
    shutil.rmtree(cluster.dir / "n2")
    said, mark = cluster.restore("n2", round), cluster.dir / "n2/rounds" / round / "approved"
    promise(said.code == 1 and not mark.exists(), f"a round was restored without authenticated time: {said}")
    chrony_says("*", "Y")
    assert cluster.restore("n2", round).code == 0 and mark.exists()
