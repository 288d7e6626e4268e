"""A first and a later vote are approved. Before the letters, the organiser adds a member to the first one's list.

The control corrects the wording instead.
"""

import re

from rig import CONTROL, promise, within
from rig.life import Life

with Life() as cluster:
    cluster.new("annual", members=3, open="in 20m")
    cluster.approve(first := cluster.propose("annual"))
    cluster.later("autumn", "annual", open="in 2h", cutoff="in 3h")
    cluster.approve(later := cluster.propose("autumn"))
    register = cluster.register("autumn")
    cluster.await_standing(register, later, "approved")
    if CONTROL:
        cluster.edit("annual", "the agreement", "the new agreement")
    else:
        with open(cluster.dir / "annual/members.csv", "a") as members:
            members.write("4,Member 4\n")
    said = cluster.run("propose", cwd="annual", say="yes\n")
    print("propose:", said.code, said.text[said.text.find("This replaces") :][:400])
    # A refusal, or a warning that names the later vote, tells the organiser.
    if said.code == 0 and "autumn" not in said.text and later[:12] not in said.text:
        cluster.approve(re.search(r"^Round (\w{64})", said.out, re.M)[1])
        links = cluster.invite("annual")
        cluster.skip(7300)
        if within(30, lambda: cluster.standing(register, later) == "open"):
            vote = cluster.vote("autumn", links["1"], "--patience", 15)
            print("a ballot in the later vote:", vote, "\npropose there:", str(cluster.run("propose", cwd="autumn", say="no\n"))[-400:])
            promise(vote.code == 0, "the later vote has opened on a register for which no letter was made")
        else:
            assert not CONTROL
