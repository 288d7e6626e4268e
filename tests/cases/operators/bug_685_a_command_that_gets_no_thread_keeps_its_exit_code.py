"""`submit`, `fetch` and `verify` run while the kernel refuses new threads, as at a user's or a container's limit
on processes, and while it gives no random bytes. It needs strace. With `--control`, strace only watches."""


from rig import CONTROL, promise
from rig.cluster import Cluster

FAULTS = ["clone3,clone:error=EAGAIN", "clone3,clone:error=EAGAIN:when=2+", "getrandom:error=EIO"]
panics = []


def under_each_fault(cluster, command):
    for number, fault in enumerate(FAULTS):
        strace = ["env", "RUST_BACKTRACE=0", "strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=" + fault.split(":")[0]]
        arguments = command(number)
        said = cluster.run(*arguments, before=strace + ([] if CONTROL else ["-e", "inject=" + fault]), timeout=90)
        print(f"{arguments[0]} with {fault}: exit {said.code}", *(said.err.strip().splitlines()[-3:] if said.code else []))
        if said.code not in range(6):
            panics.append(f"{arguments[0]} with {fault} exits with {said.code}")
        if fault.startswith("clone") and "panicked" in said.err:
            panics.append(f"{arguments[0]} with {fault} shows a panic")
        if fault.startswith("clone") and said.code and "refuses this program another thread" not in said.err:
            panics.append(f"{arguments[0]} with {fault} does not name the cause")


with Cluster() as cluster:
    round, links = cluster.open_round("vote")
    links = list(links.values())
    cluster.cast("vote", links[-3:])
    ballot = ["--answer", "Yes", "--manifest", "vote/manifest.json", "--receipt"]
    under_each_fault(cluster, lambda number: ["submit", links[number], *ballot, f"receipt{number}.bin"])
    cluster.close("vote")
    source = ["--url", cluster.urls["n0"], "--round", round]
    cluster.ok("fetch", "record", *source)
    under_each_fault(cluster, lambda number: ["fetch", f"record{number}", *source])
    under_each_fault(cluster, lambda _: ["verify", "record", "--round", round])
promise(not panics, "; ".join(panics))
