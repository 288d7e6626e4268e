"""The operators show a round's messages, and hide one. Its sender opens their link. In the control none is hidden."""

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    round, links = hall.single(members=3, more='auto_extend = "off"\ncomment_bytes = 40', questions="")
    for id, link in links.items():
        hall.ok("submit", link, "--comment", f"Words of member {id}", "--receipt", f"{id}.bin", "--manifest", "manifest.json", cwd="vote")
    hall.close("vote")
    hall.ok("finish", cwd="vote")
    heading, *rows = hall.ok("result", "vote/record", "--comments").out.splitlines()
    (hall.dir / "hide.csv").write_text("\n".join([heading, *(row for row in rows if "member 1" in row and not CONTROL)]) + "\n")
    for name in hall.names:
        hall.ok("comments", name, "--round", round, "--show", "--hide", "hide.csv", "--record", "vote/record")
    print(said := hall.phone(links["1"]).sees("Words of member 2").text())
    promise("Words of member 1" in said or "hid" in said, "the page calls a message published, above a list that lacks it")
