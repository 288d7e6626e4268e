"""An addition gets no certain answer. Another copy of the desk adds the same person under another id, and is merged in.

`resume` then finishes the first addition. In the control it was never tried.
"""

from rig import CONTROL, promise
from rig.society import HEAD, Office, link_in, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    cluster.copy("annual", "hall")
    for folder, id in ("annual", 31), ("hall", 32):
        (cluster.dir / folder / "late.csv").write_text(f"id,name,email,address,class\n{id},Eve Late,eve@members.test,5 Elm Road,Savers\n")
    if not CONTROL:
        cluster.uncertain("annual", "add", "--list", "late.csv")
    if cluster.desk("hall", "resume").code != 0:
        cluster.done("hall", "take-over")
    links = [link_in(cluster.done("hall", "add", "--list", "late.csv"))]
    merged = cluster.desk("annual", "merge", "../hall")
    resumed = cluster.desk("annual", "resume")
    links += [link_in(resumed)] if "Link" in resumed.out else []
    cast = [cluster.vote("annual", link).code for link in links]
    is_told = "same person" in merged.text + resumed.text
    promise(cast.count(0) == 1 or is_told, "one person, with one name, mailbox and street, has cast two ballots, and neither `merge` nor `resume` named her")
