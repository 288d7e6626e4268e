"""One member among 200 is listed in "Prodocerz". In the control only one letter is wrong."""

from rig import CONTROL, promise
from rig.cluster import Cluster

homes = ["Producers"] * 100 + ["Consumers"] * 99 + ["Producerz" if CONTROL else "Prodocerz"]

with Cluster() as cluster:
    rows = "".join(f"{number},Member {number},{home}\n" for number, home in enumerate(homes, 1))
    cluster.new("vote", members="id,name,class\n" + rows, more='constituency_column = "class"')
    print(said := cluster.run("propose", cwd="vote", say="yes\n"))
    promise(said.code != 0 and homes[-1] in said.err, "a slip of the keys became a constituency of one member")
