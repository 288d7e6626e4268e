"""One table of untidy files, against every command that reads a list of members, and the console.

Each file gives what the clean one does, or a refusal that names its line or its cause.
"""

import json
import shutil

from rig import promise
from rig.cluster import Cluster
from rig.console import Console, change, set_up_mail
from rig.smtp import Smtp


def clean(ids):
    return "id,name,email,region\n" + "".join(f"{id},Åse {id},m{id}@m.test,{['North', 'Isles'][id % 2]}\n" for id in ids)


# What is done to a list of three, and what its refusal must say.
UNTIDY = [
    (lambda text: text.encode(), None),
    (lambda text: text.replace(",", ";").replace("\n", "\r\n").encode("utf-8-sig"), None),
    (lambda text: text.replace(",", "\t").encode("utf-16"), None),
    (lambda text: text.replace("\n", "\r").rstrip().encode(), None),
    (lambda text: f"Members in May,,,\n,,,\n{text.replace('id,', ' ID ,')},,,\n \n".encode(), None),
    (lambda text: text.encode("latin-1"), "UTF-8"),
    (lambda text: f"{text}3,Összesen,,North\n".encode(), "line 5"),
    (lambda text: f"{text}#NV,Bo,bo@m.test,North\n".encode(), "line 5"),
    (lambda text: f"{text}id,name,email,region\n".encode(), "line 5"),
    (lambda text: f"{text}77,Berg, Bo,bo@m.test,North\n".encode(), "line 5"),
    (lambda text: f'{text}77,"Bo,bo@m.test,North\n'.encode(), "line 5"),
    (lambda text: f"{text}{text.splitlines()[1]}\n".encode(), "line 5"),
]
THREE = [110, 120, 130]


def check(said, is_as_clean):
    holds = said.code != 0 and cause in said.text if cause else said.code == 0 and is_as_clean(said)
    promise(holds, f"of {save(clean(THREE))}: {said}")


def at_desk(command, ids, state):
    (cluster.dir / "desk/list.csv").write_bytes(save(clean(ids).replace("North", "Isles") if command == "move" else clean(ids)))
    said = cluster.run("issuer", command, "--list", "list.csv", "--expect", 3, "--json", cwd="desk")
    check(said, lambda _: [(it["id"], it["state"]) for it in map(json.loads, said.out.splitlines())] == [(str(id), state) for id in ids])


with Cluster() as cluster:
    more = 'constituency_column = "region"\nlate_members = 200\nreissues = 200\npaper_ballots = 50'
    cluster.open_round("desk", members=clean([3, *range(100, 200)]), more=more)
    change(cluster, "desk", "reissue", "199")
    cluster.open_round("small", members=clean(THREE))
    set_up_mail(cluster, "small")
    cluster.new("draft", more="member_count = 3")
    cluster.new("first", members=clean(THREE), more='second_issuer = "Scrutineer"\nmember_count = 3')
    cluster.run("propose", cwd="first")
    smtp, console = Smtp(), Console(cluster)

    for number, (save, cause) in enumerate(UNTIDY):
        ids = [100 + 8 * number + it for it in (0, 2, 4)]
        for command, state in ("look-up", "not-voted"), ("reissue", "issued"), ("revoke", "revoked"), ("add", "issued"), ("move", "issued"):
            at_desk(command, ids, state)
        at_desk("paper", ids, "hand-out")

        copy, second = shutil.copytree(cluster.dir / "small", cluster.dir / f"copy{number}"), cluster.dir / f"second{number}"
        second.mkdir()
        for name in "round.toml", "for-second-issuer.secret":
            shutil.copy(cluster.dir / "first" / name, second)
        for folder in copy, second:
            (folder / "members.csv").write_bytes(save(clean(THREE)))
        console.officer.ok("PUT", "votes/draft/files/members.csv", save(clean(THREE)))
        checked = console.officer.job("draft", "check")["outcome"]
        found = " ".join(f"line {it['line']}: {it['what']}" for it in checked["problems"])
        promise(cause in found if cause else checked["members"] == 3 and not found, f"the console says {checked}")
        said = cluster.run("propose", cwd="draft", say="no\n")
        promise((cause or "Members         3,") in said.text, f"propose says {said}")
        check(cluster.run("issuer", "second", cwd=second), lambda said: "3 members" in said.text)
        check(cluster.run("invite", cwd=copy), lambda _, copy=copy: (copy / "letters/letters-00001.html").read_text().count("Åse 1") >= 3)
        smtp.mails.clear()
        check(cluster.run("mail", cwd=copy), lambda _: sorted(it.to for it in smtp.mails) == [f"m{id}@m.test" for id in THREE])
