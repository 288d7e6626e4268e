"""A letter waits for the post. The desk mends that member's address, gives them a new code, and is lost. Its backup takes over."""

from rig import promise
from rig.console import change, members, rows, set_up_mail
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp

with Bodies() as cluster:
    cluster.open_round("annual", members=members(10, lambda n: "" if n < 3 else f"m{n}@members.test"), more=AT_ONCE)
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    change(cluster, "annual", "revoke", "10")
    cluster.ok("mail", cwd="annual")
    cluster.copy("annual", "backup")
    change(cluster, "annual", "amend", "1", "--set", "address=1 New Road")
    change(cluster, "annual", "amend", "7", "--set", "email=new7@members.test")
    change(cluster, "annual", "reissue", "1", "7")

    def waiting():
        return {row["id"]: row for row in rows(cluster.dir / "backup/letters-by-post/credentials.csv")}

    cluster.ok("issuer", "take-over", cwd="backup", say="yes\n")
    promise(not waiting(), f"a letter waits for the post, though its address may have been replaced: {waiting()}")
    smtp.mails.clear()
    assert cluster.run("issuer", "import", cwd="backup", say="no\n").code == 1
    for command in ["mail"], ["mail", "--again", "7"], ["invite"]:
        said = cluster.run(*command, cwd="backup")
        promise(said.code == 1 and "issuer import" in said.text and not smtp.mails, f"codes go out though changes are lost: {said}")

    (cluster.dir / "backup/members.csv").write_text(
        (cluster.dir / "annual/members.csv").read_text().replace(",1 High Street", ",1 New Road").replace("m7@", "new7@")
    )
    cluster.ok("issuer", "import", cwd="backup", say="yes\n")
    promise(list(waiting()) == ["1", "2"], "the letters do not return")
    letter = waiting()["1"]
    promise(letter["address"] == "1 New Road" and cluster.vote("backup", letter["link"]).code == 0, f"the letter is wrong: {letter}")
    cluster.ok("mail", cwd="backup")
    promise([mail.to for mail in smtp.mails] == ["new7@members.test"], "the new code does not go to the new mailbox alone")
