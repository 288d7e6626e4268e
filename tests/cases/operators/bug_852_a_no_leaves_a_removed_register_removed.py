"""A body declines a vote and its register. Its operator then gives `approve` the register's id, and does not say yes."""

from rig import promise
from rig.life import Life

with Life() as cluster:
    cluster.new("vote")
    round = cluster.propose("vote")
    register = cluster.register("vote")
    cluster.decline("n0", round)
    cluster.ok("retire", "n0", "--round", register, "--remove")
    for answer in "no\n", "":
        said = cluster.run("approve", "n0", "--round", register, say=answer)
        assert said.code != 0 and "Not approved" in said.err, said
        promise(register[:12] not in cluster.ok("rounds", "n0").text, f"the answer {answer!r} brings the register back")
    cluster.ok("approve", "n0", "--round", register, say="yes\nyes\n")
    promise(register[:12] in cluster.ok("rounds", "n0").text, "a yes does not bring it back")
