"""One round is aborted, and one has a result. All writable memory of each server is searched for their secrets."""

from contextlib import suppress
from pathlib import Path

from rig import promise, within
from rig.operator import AT_ONCE, Bodies


def holds(pid, secret):
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for place, rights, *_ in map(str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()):
            start, end = (int(it, 16) for it in place.split("-"))
            # A mapping may be gone by now.
            with suppress(OSError):
                if rights.startswith("rw") and memory.seek(start) and secret in memory.read(end - start):
                    return True
    return False


with Bodies() as cluster:
    for vote in "aborted", "held":
        round, links = cluster.open_round(vote, more=AT_ONCE)
        secrets = [(cluster.running[name].pid, cluster.secret(name, round).read_bytes()) for name in cluster.names[:4]]
        assert all(holds(*it) for it in secrets), "the search finds no secret that is in use"
        if vote == "held":
            cluster.cast(vote, list(links.values())[:3])
            cluster.close(vote)
        else:
            for name in cluster.names[:3]:
                cluster.ok("abort", name, "--round", round, "--reason", "A mistake.")
        cluster.await_retirement(round)
        promise(within(10, lambda secrets=secrets: not any(holds(*it) for it in secrets)), f"a server keeps the secret of the {vote} round")
