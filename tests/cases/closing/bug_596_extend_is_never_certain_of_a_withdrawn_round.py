"""A correction has replaced a round. Three operators run `extend` with the id that was announced first.

If that says "certain", the vote's cutoff must have moved. In the control they give the correction's id.
"""

from rig import CONTROL, promise, within
from rig.operator import AT_ONCE, Bodies, utc

with Bodies() as cluster:
    first, links = cluster.open_round("vote", open="in 30m", more=AT_ONCE)
    plan = cluster.dir / "vote/round.toml"
    plan.write_text(plan.read_text().replace("the agreement", "the new agreement"))
    corrected = cluster.propose("vote")
    cluster.approve(corrected)
    cluster.await_retirement(first)
    cluster.skip(1900)
    cluster.await_opening("vote")
    cluster.cast("vote", [links["1"]])

    later = utc(cluster.times("vote")["cutoff_ms"] + 1_800_000)
    for name in "n0", "n1", "n2":
        said = cluster.run("extend", name, "--round", corrected if CONTROL else first, "--until", later)
    print(said)
    assert said.code == 0 or not CONTROL

    cluster.skip(4000)
    within(5, lambda: cluster.status("n0", "vote").get("phase") != "intake")
    voted = cluster.vote("vote", links["2"])
    promise(said.code != 0 or voted.code == 0, f"20 minutes before a close that was called certain: {voted}")
