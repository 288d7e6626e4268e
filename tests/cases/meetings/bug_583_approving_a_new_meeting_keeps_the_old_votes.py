"""The bodies end a series. The organiser proposes it again for a new chair, and then, before any body has approved that,
with a mended list from a new folder. The bodies approve the last one. Only the commands are used.

The old series has one vote with a result, and one that is open. The control leaves out the proposal for a new chair.
"""

import re
import shutil
import time

from rig import CONTROL, promise
from rig.guards import Guards

with Guards() as cluster:
    series, links = cluster.open_meeting("congress")
    register = cluster.register("congress")
    cluster.hold("congress", "Motion 1", links)
    cluster.ok("chair", "result", cwd="congress/chair")
    first = "/rounds/" + cluster.board(register)["rounds"][0]["name"]
    round = cluster.call("congress", "Motion 2", "--for", "50s")
    cluster.await_standing(register, round, "open")
    for link in links.values():
        said = cluster.vote_in(round, link)
        assert said.code == 0, said
    for name in cluster.server_names[:3]:
        print("end-series:", cluster.ok("end-series", name, "--round", series, say="yes\n"))

    shutil.move(cluster.dir / "congress/chair", cluster.dir / "old-chair")
    if not CONTROL:
        (cluster.dir / "congress/series.json").unlink()
        series = cluster.propose_series("congress")

    cluster.new_meeting("mended", members=5)
    said = cluster.ok("propose", "--replaces", series, cwd="mended", say="yes\n")
    print("propose:", said.text[said.text.find("This replaces") :][:300])
    mended = re.search(r"^Series (\w{64})", said.out, re.M)[1]
    for name in cluster.names:
        cluster.await_series(name, mended)
        said = cluster.attempt(40, "approve", name, "--round", mended, say="yes\n")
        print(f"approve on {name}: [exit {said.code}]", [line for line in said.text.splitlines() if re.search("Approved|remov|error", line)])

    time.sleep(8)
    print("the old board is deleted on", [name for name in cluster.names if not (cluster.dir / name / "registers" / register / "data").exists()])
    served = [name for name in cluster.names if cluster.get(name, first + "/v1/result")]
    print("vote 1's result is served by", served)
    end = cluster.attempt(70, "chair", "result", 2, cwd="old-chair")
    print("result 2:", str(end)[:300])
    promise(end.code == 0, "an open vote with four receipts has no result, and was not aborted")
    promise(served == cluster.names, "nodes deleted a vote's record, which no operator had removed")
