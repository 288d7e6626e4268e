"""A node's disk has room for the backup, and not for the rest of `approve`. In the control it has room for neither."""

import os
import subprocess

from rig import CONTROL, promise, within
from rig.life import Life

cluster = Life()
disk = cluster.dir / "n0"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", disk], check=True)


def resize(size):
    subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)


with cluster:
    cluster.new("vote", more='approve_by = "in 0s"')
    round = cluster.propose("vote")
    cluster.approve(round, ["n1", "n2", "n4"])
    cluster.await_proposal("n0", round)
    cluster.stop("n0")
    room = os.statvfs(disk)
    backup_pages = -(-(disk / "backups/identity.backup").stat().st_size // room.f_frsize)
    resize((room.f_blocks - room.f_bfree + (0 if CONTROL else backup_pages)) * room.f_frsize)
    said = cluster.run("approve", "n0", "--round", round, say="yes\n")
    print(said.code, said.err.splitlines()[-1])
    resize("3g")
    cluster.start("n0")
    opens = within(30, lambda: cluster.standing(cluster.register("vote"), round) == "open")
    promise("KEY1-" in said.text or not opens, "approve failed and showed no key, yet the vote has opened on that approval")
