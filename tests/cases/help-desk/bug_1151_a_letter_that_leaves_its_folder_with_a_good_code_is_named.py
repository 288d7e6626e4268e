"""A member's only valid code waits in a folder from `--out`, when a merge puts their address in doubt."""

from rig import promise
from rig.console import change, members, rows
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    cluster.open_round("a", members=members(10), more=AT_ONCE)
    change(cluster, "a", "reissue", "6", "7", "--out", "new")
    cluster.copy("a", "b")
    change(cluster, "b", "amend", "7", "--set", "address=7 Birch Road")
    cluster.ok("issuer", "take-over", cwd="a", say="yes\n")
    change(cluster, "a", "amend", "7", "--set", "address=7 Ash Road")
    merged = cluster.run("issuer", "merge", "../b", cwd="a", say="yes\n")
    assert merged.code == 3, merged
    promise([row["id"] for row in rows(cluster.dir / "a/new/credentials.csv")] == ["6"], "a code waits for a doubtful address")
    promise('new/ has no letter for "7"' in merged.text, f"nobody is told that a member's letter is gone: {merged}")
    change(cluster, "a", "amend", "7", "--set", "address=7 Birch Road")
    letters = {row["id"]: row for row in rows(cluster.dir / "a/new/credentials.csv")}
    promise("7" in letters and letters["7"]["address"] == "7 Birch Road", "the letter does not return once the conflict is settled")
    promise(cluster.vote("a", letters["7"]["link"]).code == 0, "the letter has returned with a void code")
