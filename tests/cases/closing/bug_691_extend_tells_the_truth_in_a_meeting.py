"""core-2. A meeting's vote is open for five minutes. A majority runs `extend` with a time 20 s ahead, which is before its cutoff.

In the control the chair has closed the vote first, so that this time is later than the cutoff in force.
"""

import time

from rig import CONTROL, promise
from rig.life import Life, utc

with Life() as cluster:
    _, links = cluster.open_meeting("congress")
    register, round = cluster.register("congress"), cluster.call("congress", "Motion 1")
    cluster.await_standing(register, round, "open")
    if CONTROL:
        cluster.ok("chair", "close", "--yes", cwd="congress/chair")
    until_ms = int(time.time() + 20) * 1000
    answers = [cluster.run("extend", name, "--round", round, "--until", utc(until_ms)) for name in ("n0", "n1", "n2")]
    print(*answers, sep="\n")
    time.sleep(until_ms / 1000 + 4 - time.time())
    late = cluster.vote_in(round, links["1"])
    print("a ballot 4 s after that time:", str(late)[:120])
    promise(answers[-1].code != 0 or late.code != 0, "`extend` called a cutoff certain, and a ballot cast after it has a receipt")
    promise("a majority has agreed" not in answers[0].text, "the first signer is told that a majority has agreed to a later cutoff")
