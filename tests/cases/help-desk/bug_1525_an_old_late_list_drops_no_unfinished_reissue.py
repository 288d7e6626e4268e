"""Eve's letter is stolen, and her reissue is UNCERTAIN. late.csv gets one more row and is run again. Then comes `resume`.

In the control the new row is in a file of its own.
"""

from rig import CONTROL, promise
from rig.society import HEAD, Office, link_in, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    folder, head = cluster.dir / "annual", "id,name,email,address,class\n"
    eve, fay = "31,Eve Late,eve@members.test,9 Oak Lane,Savers\n", "32,Fay Later,fay@members.test,3 Elm Row,Savers\n"
    (folder / "late.csv").write_text(head + eve)
    stolen = link_in(cluster.done("annual", "add", "--list", "late.csv"))
    cluster.uncertain("annual", "reissue", "31")
    (folder / "late.csv").write_text(head + ("" if CONTROL else eve) + fay)
    said = cluster.desk("annual", "add", "--list", "late.csv")
    print(said.err)
    cluster.done("annual", "resume")
    is_told = "unfinished" in said.text
    promise(is_told or cluster.vote("annual", stolen).code, "the reissue was dropped with no word, `resume` found nothing, and the stolen code has voted")
