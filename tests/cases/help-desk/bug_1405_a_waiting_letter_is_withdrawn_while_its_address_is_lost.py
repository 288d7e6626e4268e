"""A letter waits for the post. The desk mends that member's address and another's mailbox, gives both new codes, and is lost.

Its backup takes over.
"""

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

    def letters(folder):
        return {row["id"]: row for row in rows(cluster.dir / "backup" / folder / "credentials.csv")}

    cluster.ok("issuer", "take-over", cwd="backup", say="yes\n")
    promise(list(letters("letters-by-post")) == ["2"], "a letter waits for a replaced address, or a sound one is withdrawn")
    smtp.mails.clear()
    cluster.ok("issuer", "import", cwd="backup", say="yes\n")
    said = cluster.run("mail", "--again", "7", cwd="backup")
    promise(said.code == 1 and "lost copy" in said.text, f"a code is sent again though its address is lost: {said}")
    cluster.run("mail", cwd="backup")
    cluster.run("invite", cwd="backup")
    promise(not smtp.mails, "a new code goes to a replaced mailbox")
    promise("1" not in letters("letters-by-post") and not {"1", "7"} & set(letters("letters")), "a letter is made for a lost address")

    (cluster.dir / "backup/members.csv").write_text(
        (cluster.dir / "annual/members.csv").read_text().replace(",1 High Street", ",1 New Road").replace("m7@", "new7@")
    )
    cluster.ok("issuer", "import", cwd="backup", say="yes\n")
    # A mailing decides anew who gets a letter, and the last one left the held member out.
    cluster.ok("mail", cwd="backup")
    promise(list(letters("letters-by-post")) == ["1", "2"], "the letter does not return")
    letter = letters("letters-by-post")["1"]
    promise(letter["address"] == "1 New Road" and cluster.vote("backup", letter["link"]).code == 0, f"the letter is wrong: {letter}")
    promise([mail.to for mail in smtp.mails] == ["new7@members.test"], "the new code does not go to the new mailbox alone")
