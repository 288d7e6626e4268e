"""Ann withdraws. The vote is aborted, and proposed again without her, with other bodies. A correction has her again."""

from rig import promise
from rig.operator import Bodies

with Bodies() as cluster:
    cluster.rerun_without_ann()
    cluster.edit("autumn", '"Bo", ', '"Ann", "Bo", ')
    said = cluster.run("propose", cwd="autumn", say="yes\nyes\n")
    promise(said.code == 1 and "withdr" in said.err, f"a ballot with a withdrawn candidate goes to the bodies: {said.err}")
