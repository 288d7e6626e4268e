"""Every body removes a vote and its register, the last one later. The organiser proposes another vote on the same letters."""

from rig import promise, until
from rig.life import Life

with Life() as cluster:
    round, _ = cluster.open_round("annual")
    register = cluster.register("annual")
    cluster.later("autumn", "annual", open="in 2h", cutoff="in 3h")
    for names, is_gone in (cluster.names[:-1], False), (cluster.names[-1:], True):
        for name in names:
            for id in round, register:
                cluster.ok("retire", name, "--round", id, "--remove", "--unfinished")
            until("the board to stop", lambda name=name: not cluster.board(register, name))
        said = cluster.run("propose", cwd="autumn", say="no\n")
        promise(("Begin a new vote" in said.err) == is_gone, f"once {names} have removed the register: {said}")
