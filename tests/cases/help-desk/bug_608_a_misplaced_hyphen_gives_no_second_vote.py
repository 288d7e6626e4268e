"""Every id has four digits, a hyphen and four digits. A clerk puts the hyphen one place late. In the control the clerk leaves it out."""

import re

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change

with Cluster() as cluster:
    _, links = cluster.open_round("annual", members="id,name\n" + "".join(f"1234-{it},Member {it}\n" for it in range(5660, 5690)))
    change(cluster, "annual", "reissue", "1234-5660")
    cluster.cast("annual", [links["1234-5678"]])
    print(said := cluster.run("issuer", "add", "12345678" if CONTROL else "12345-678", cwd="annual"))
    promise(said.code != 0 or cluster.vote("annual", re.search(r"http\S+", said.out)[0]).code != 0, "with no flag, the member gets a second receipt")
    promise(said.code == 3 and "there is a member 1234-5678" in str(said), "the addition is not refused as another spelling of the member's id")
