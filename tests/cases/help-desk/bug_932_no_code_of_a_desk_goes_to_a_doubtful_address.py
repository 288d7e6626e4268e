"""A command is cut short, a list is mended back, and two copies of a desk disagree. No code may go to the wrong address."""

import shutil

from rig import edit, promise
from rig.console import members, rows, set_up_mail
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp

with Bodies() as cluster:

    def desk(folder, *args):
        return cluster.run("issuer", *args, cwd=folder, say="yes\n")

    def done(folder, *args):
        said = desk(folder, *args)
        assert said.code == 0, f"{args}: {said}"

    def add_di(folder, id):
        (cluster.dir / folder / "late.csv").write_text(f"id,name,email,address\n{id},Di Late,di@members.test,5 Elm Road\n")
        done(folder, "add", "--list", "late.csv", "--other-person")

    cluster.open_round("a", members=members(12, lambda n: "" if n < 3 else f"m{n}@members.test"), more=AT_ONCE + "late_members = 4")
    smtp, post = Smtp(), cluster.dir / "a/letters-by-post"
    set_up_mail(cluster, "a")
    done("a", "revoke", "12")
    cluster.ok("mail", cwd="a", say="yes\n")

    # So the folder is left by an amendment that is killed after its write.
    shutil.copytree(post, cluster.dir / "before")
    done("a", "amend", "1", "--set", "address=1 New Road")
    shutil.copytree(cluster.dir / "before", post, dirs_exist_ok=True)
    done("a", "resume")
    addresses = {row["id"]: row["address"] for row in rows(post / "credentials.csv")}
    promise(addresses["1"] == "1 New Road", f"after `resume` a waiting letter has a replaced address: {addresses}")

    edit(cluster.dir / "a/members.csv", "m6@", "wrong6@")
    done("a", "import")
    edit(cluster.dir / "a/members.csv", "wrong6@", "m6@")
    said = cluster.run("mail", "--again", "6", cwd="a", say="yes\n")
    promise(said.code != 0 and not smtp.to("wrong6@members.test"), f"a list that was mended back is passed over: {said}")
    done("a", "import")

    cluster.copy("a", "b")
    for folder, id in ("b", 201), ("a", 202):
        if folder == "a":
            done("a", "take-over")
        for member in "78":
            done(folder, "amend", member, "--set", f"address={member} Street {folder}")
        add_di(folder, id)
    for run in "first", "second":
        said = desk("a", "merge", "../b")
        promise("same person" in said.text, f"the {run} merge does not name a member with two votes: {said}")
    done("a", "amend", "7", "--set", "name=Member Seven")
    promise(desk("a", "reissue", "7").code != 0, "a change of name settled a conflict of addresses")
    done("a", "revoke", "8")
    promise(desk("a", "add", "8").code != 0, "an addition gave a code to a member whose address is in conflict")
    done("a", "amend", "8", "--set", "address=8 Street b")
    done("a", "add", "8")
