"""The organiser's letter.html has lost the code, the link and the QR code. The control keeps the code."""

from rig import CONTROL, promise, within
from rig.cluster import Cluster
from rig.office import merge_rows, shown

with Cluster() as cluster:
    cluster.new("vote")
    path = cluster.dir / "vote/letter.html"
    template = path.read_text()
    for name in ["qr", "link"] + ([] if CONTROL else ["code"]):
        assert "{{ letter.%s }}" % name in template
        template = template.replace("{{ letter.%s }}" % name, "")
    path.write_text(template)
    is_written = shown(cluster, "vote")[1]
    if is_written:
        cluster.approve(cluster.propose("vote"))
        is_written = within(30, lambda: cluster.run("invite", cwd="vote").code == 0)
    assert is_written or not CONTROL
    if is_written:
        letters = cluster.dir / "vote/letters"
        html = (letters / "letters-00001.html").read_text()
        promise(all(row["code"] in html for row in merge_rows(letters)), "invite ends well, and no letter has a way to vote")
