"""Two plans ask for one more than has been played. `propose` names each limit, and then takes the plan at the limit."""

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    cluster.new("annual", more="batches = 65")
    cluster.new_meeting("congress", series="most_votes = 501")
    for folder, setting, limit in ("annual", "batches", 64), ("congress", "most_votes", 500):
        if not CONTROL:
            said = cluster.run("propose", cwd=folder, say="yes\n").text
            promise(f"{setting} is {limit + 1}, and the limit is {limit}" in said, f"`propose` does not name the limit: {said}")
            promise(not (cluster.dir / folder / "register.json").exists(), "the plan was proposed")
        cluster.edit(folder, f"{setting} = {limit + 1}", f"{setting} = {limit}")
    promise(cluster.propose("annual") and cluster.propose_series("congress"), "a plan at the limit was not proposed")
