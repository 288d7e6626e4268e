"""Everybody in a list of late members is revoked. A row is then mended, with a new request."""

from rig import promise
from rig.console import change, members
from rig.operator import AT_ONCE, Bodies

HEAD = "id,name,email,address\n"
with Bodies() as cluster:
    cluster.open_round("annual", members=members(10), more=AT_ONCE + "late_members = 20\nreissues = 10\n")

    def add(rows, request):
        (cluster.dir / "annual/late.csv").write_text(HEAD + rows)
        return cluster.run("issuer", "add", "--list", "late.csv", "--request", request, cwd="annual")

    def is_revoked(id):
        return "is revoked" in cluster.ok("issuer", "look-up", id, cwd="annual").out

    change(cluster, "annual", "revoke", "3", "4")
    eve, fay = "501,Eve,eve@m.test,1 Oak Road\n", "502,Fay,fay@m.test,5 Elm Road\n"
    assert add(eve + fay, "monday").code == 0
    change(cluster, "annual", "revoke", "501", "502")
    said = add(eve.replace("Oak", "Ash") + fay + "503,Gus,gus@m.test,9 Fir Road\n", "mend")
    promise(said.code == 3 and is_revoked("501") and is_revoked("502"), f"an old list undoes revocations: {said}")
    promise("503 is added" in said.out, "its newcomer is not added")
    promise(add(eve, "undo").code == 0 and not is_revoked("501"), "a late member cannot be added again alone")
    promise(add("3,,,\n4,,,\n", "undo").code == 0 and not is_revoked("4"), "no list brings back members of the first roll")
