"""Two copies of a desk give a member different addresses, and an import settles that."""

from rig import promise
from rig.console import change, members
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    cluster.open_round("a", members=members(10), more=AT_ONCE)
    cluster.copy("a", "b")
    change(cluster, "b", "amend", "7", "--set", "address=7 Birch Road")
    cluster.ok("issuer", "take-over", cwd="a", say="yes\n")
    change(cluster, "a", "amend", "7", "--set", "address=7 Ash Road")
    assert cluster.run("issuer", "merge", "../b", cwd="a", say="yes\n").code == 3
    (cluster.dir / "a/one.csv").write_text("id,address\n7,7 Ash Road\n")
    said = cluster.run("issuer", "import", "--list", "one.csv", cwd="a", say="no\n")
    promise('"7 Ash Road" stands, and "7 Birch Road" is dropped' in said.text, f"it asks without showing the other value: {said}")
    assert cluster.run("issuer", "reissue", "7", cwd="a").code != 0
    cluster.ok("issuer", "import", "--list", "one.csv", cwd="a", say="yes\n")
    cluster.ok("issuer", "reissue", "7", cwd="a")
