"""A letter waits for the post. The desk mends that member's address, gives them a new code, and is lost.

It has also imported new mailboxes for more members than the board names. Its backup takes over.
"""

import re

from rig import promise
from rig.console import change, members, rows, set_up_mail
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp

with Bodies() as cluster:
    cluster.open_round("annual", members=members(30, lambda n: "" if n < 3 else f"m{n}@members.test"), more=AT_ONCE)
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    change(cluster, "annual", "revoke", "10")
    cluster.ok("mail", cwd="annual")
    cluster.copy("annual", "backup")
    change(cluster, "annual", "amend", "1", "--set", "address=1 New Road")
    change(cluster, "annual", "amend", "7", "--set", "email=new7@members.test")
    change(cluster, "annual", "reissue", "1", "7")
    export = cluster.dir / "annual/members.csv"
    export.write_text(re.sub(r",m([12]\d)@", r",moved\1@", export.read_text()))
    cluster.ok("issuer", "import", cwd="annual", say="yes\n")

    def waiting():
        return {row["id"]: row for row in rows(cluster.dir / "backup/letters-by-post/credentials.csv")}

    cluster.ok("issuer", "take-over", cwd="backup", say="yes\n")
    promise(not waiting(), f"a letter waits for the post, though its address may have been replaced: {waiting()}")
    smtp.mails.clear()
    (cluster.dir / "backup/one.csv").write_text("id,address\n5,5 Low Street\n")
    for stale_or_partial in [], ["--list", "one.csv"]:
        cluster.ok("issuer", "import", *stale_or_partial, cwd="backup", say="yes\n")
    for command in ["mail"], ["mail", "--again", "7"], ["invite"]:
        said = cluster.run(*command, cwd="backup")
        promise(said.code == 1 and "issuer import" in said.text and not smtp.mails, f"codes go out though changes are lost: {said}")

    (cluster.dir / "backup/members.csv").write_text(
        (cluster.dir / "annual/members.csv").read_text().replace(",1 High Street", ",1 New Road").replace("m7@", "new7@")
    )
    assert cluster.run("issuer", "import", cwd="backup", say="no\n").code == 1
    promise(cluster.run("mail", cwd="backup").code == 1 and not smtp.mails, "codes go out after a no to the import")
    cluster.ok("issuer", "import", cwd="backup", say="yes\n")
    promise(list(waiting()) == ["1", "2"], "the letters do not return")
    letter = waiting()["1"]
    promise(letter["address"] == "1 New Road" and cluster.vote("backup", letter["link"]).code == 0, f"the letter is wrong: {letter}")
    cluster.ok("mail", cwd="backup")
    due = ["new7@members.test", *(f"moved{n}@members.test" for n in range(11, 30))]
    promise(sorted(mail.to for mail in smtp.mails) == sorted(due), "the codes do not go to the new mailboxes alone")
