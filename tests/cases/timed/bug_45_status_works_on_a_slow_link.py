"""With 200 constituencies each node's status is long, and `status` asks eleven nodes at once over a link of 4 Mbit/s."""

from concurrent.futures import ThreadPoolExecutor

from rig import promise
from rig.links import Relayed

MEMBERS = "id,name,region\n" + "".join(f"{number},Member {number},R{number % 200}\n" for number in range(1, 201))

with Relayed(9, 2, 3) as cluster:
    more = 'constituency_column = "region"\nresults_by_constituency = true'
    _, links = cluster.open_round("vote", members=MEMBERS, more=more)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda link: cluster.cast("vote", [link]), links.values()))
    cluster.close("vote")
    print(len(cluster.get("n0", cluster.path("vote") + "/v1/status")), "bytes in a status")
    cluster.down.bytes_per_s = 4_000_000 / 8
    said = cluster.run("status", cwd="vote")
    promise(said.code == 0, f"status hears too few nodes: {said}")
