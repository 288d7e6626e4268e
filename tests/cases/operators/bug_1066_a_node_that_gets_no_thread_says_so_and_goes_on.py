"""The kernel refuses a running node every new thread, as at a service's limit on tasks, while it must start a register.
Once the limit is lifted, it must take part in the vote. It needs strace."""

import subprocess
from pathlib import Path

from rig import promise, until, within
from rig.cluster import Cluster

PLAIN, OBSCURE = "refuses this program another thread", ["a bug stopped it", "panicked", "os error 11"]

with Cluster() as cluster:
    cluster.new("vote")
    round = cluster.propose("vote")
    until("the proposal", (cluster.dir / "n0/rounds" / round / "manifest.json").exists)
    node = cluster.running["n0"]
    refusal = ["-e", "trace=clone3,clone", "-e", "inject=clone3,clone:error=EAGAIN"]
    strace = subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", *refusal, "-p", str(node.pid)])

    def is_traced() -> bool:
        try:
            return all("TracerPid:\t0\n" not in status.read_text() for status in Path(f"/proc/{node.pid}/task").glob("*/status"))
        except OSError:
            return False

    until("strace to hold every thread", is_traced)
    cluster.approve(round)
    links = cluster.invite("vote")
    is_plain = within(60, lambda: PLAIN in cluster.log("n0"))
    strace.terminate()
    strace.wait()
    promise(is_plain, f"the node does not say what is wrong: {cluster.log('n0')[-1000:]}")
    promise(node.poll() is None, f"the node has ended: {cluster.log('n0')[-1000:]}")

    # The board now needs it.
    cluster.stop("n3")
    until("the node to be ready", lambda: cluster.get("n0", "/readyz"))
    cluster.cast("vote", [links["1"]])
    cluster.close("vote")
    obscure = [line for line in cluster.log("n0").splitlines() if any(words in line for words in OBSCURE)]
    promise(not obscure, f"the log hides the cause: {obscure}")
