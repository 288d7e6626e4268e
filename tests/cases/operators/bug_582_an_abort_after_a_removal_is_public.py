"""Every body removes a round that has not opened. A majority then aborts it, as `retire` advises."""

from rig import promise, until
from rig.life import Life

with Life() as cluster:
    round, _ = cluster.open_round("vote", members=3, open="in 20m", cutoff="in 1h")
    marks = [cluster.dir / name / "rounds" / round for name in cluster.names]
    until("every node to begin it", lambda: all((folder / "begun").exists() for folder in marks))
    for name in cluster.names:
        cluster.ok("retire", name, "--round", round, "--unfinished", "--remove")
    for name in cluster.server_names[:3]:
        cluster.attempt(30, "abort", name, "--round", round, "--reason", "It was called off.")
    until("every node to end it", lambda: all((folder / "key-retired").exists() for folder in marks))
    promise(not any((folder / "removed").exists() for folder in marks), "a node deletes the record of the abort")
    said = cluster.attempt(60, "finish", cwd="vote")
    promise(said.code == 5, f"the abort is not public: {said}")
