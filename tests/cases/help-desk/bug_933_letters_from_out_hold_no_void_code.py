"""Changes write their letters to folders of their own, and their members are then changed again."""

import shutil

from rig import promise
from rig.cluster import Cluster
from rig.console import change, members, rows
from rig.guards import link_in, open_with_two_issuers

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))

    def letters(folder):
        return {row["id"]: row for row in rows(cluster.dir / folder / "credentials.csv")}

    change(cluster, "annual", "reissue", "3", "4", "5", "6", "--out", "new")
    first = letters("annual/new")
    said = cluster.ok("issuer", "reissue", "3", cwd="annual")
    promise("3" not in letters("annual/new") and "new/" in said.text, f"a void code waits for the post: {said}")
    cluster.ok("issuer", "revoke", "4", cwd="annual")
    cluster.ok("issuer", "amend", "5", "--set", "address=5 New Road", cwd="annual")
    now = letters("annual/new")
    promise("4" not in now, "a revoked member's letter waits for the post")
    promise(now["5"]["address"] == "5 New Road" and now["5"]["code"] == first["5"]["code"], f"a letter has a replaced address: {now}")
    promise(now["6"] == first["6"], "the letter of a member whom nobody changed is another")

    cluster.ok("issuer", "reissue", "5", "6", cwd="annual")
    promise(not letters("annual/new"), "the last void codes wait for the post")

    shutil.rmtree(cluster.dir / "annual/new")
    (cluster.dir / "annual/new").mkdir()
    cluster.ok("issuer", "reissue", "6", cwd="annual")
    promise(not any((cluster.dir / "annual/new").iterdir()), "a code was put in a folder that only has the name of a posted one")

    # Until the second issuer adds them too, this member votes with their old codes. The new letter must outlast that.
    _, links = open_with_two_issuers(cluster, members=members(10))
    change(cluster, "first", "revoke", "9")
    cluster.ok("issuer", "add", "9", "--out", "back", cwd="first")
    cluster.ok("issuer", "amend", "9", "--set", "address=9 New Road", cwd="first")
    second = link_in(change(cluster, "second", "add", "9"))
    voted = cluster.vote("first", letters("first/back")["9"]["link"], "--and", second)
    promise(voted.code == 0, f"a letter for a new slot was given the code of the old one: {voted}")
