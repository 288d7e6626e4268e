"""A list's column `state` holds each member's standing. In the control it lies between the city and the zip code, and is a place."""

from rig import CONTROL, promise
from rig.cluster import Cluster

LISTS = {"street,city,state,zip": "1 Elm St,Salem,MA,01970"} if CONTROL else {
    "street,town,postcode,state": "1 Elm St,Leeds,LS1 4AP,in arrears",
    "State,address": "in arrears,1 Elm St",
}

with Cluster() as cluster:
    for at, (headings, cells) in enumerate(LISTS.items()):
        vote, rows = f"vote{at}", "".join(f"{number},Member {number},{cells}\n" for number in range(1, 11))
        cluster.new(vote, members=f"id,name,{headings}\n{rows}", more="# address")
        print(said := cluster.run("propose", cwd=vote, say="yes\n"))
        if CONTROL:
            promise(said.code == 0 and "Salem / MA / 01970" in said.out + said.err, "a state is not taken for a line of its address")
            continue
        promise(said.code != 0 and "address_columns" in said.err, "the envelope's window shows that a member is in arrears")
        cluster.edit(vote, "# address", f"address_columns = {[it for it in headings.split(',') if it.lower() != 'state']}")
        said = cluster.ok("propose", cwd=vote, say="yes\n")
        promise("1 Elm St" in said.out + said.err and "arrears" not in said.out + said.err, "the address is not the one that was named")
