"""One body moves, and all note that under [peers.N]. Later another body leaves, so the numbers change."""

from rig import promise
from rig.cluster import Cluster

MOVED = '\n[peers.{}]\nboard = "127.0.0.1:21000"\nblobs = "127.0.0.1:21001"\n'

with Cluster() as cluster:

    def edit(name, change):
        settings = cluster.dir / name / "node.toml"
        settings.write_text(change(settings.read_text()))

    for name in cluster.names:
        cluster.stop(name)
        edit(name, lambda text: text + MOVED.format(2))
    edit("n2", lambda text: text.replace(":20006", ":21000").replace(":20007", ":21001"))

    # n1 leaves and n5 comes, so that n2 is now node 1, and n3 is node 2.
    cluster.make_node("n5", 5)
    cluster.names = ["n0", "n2", "n3", "n5", "n4"]
    federation = cluster.make_federation("second", cluster.names[:4], cluster.names[4:])
    for name in cluster.names:
        said = cluster.run("join", name, "--federation", "second/federation.json", "--id", federation)
        # An operator who is told of the setting deletes it.
        if "peers" in said.text:
            edit(name, lambda text: text.replace(MOVED.format(2), ""))
        if said.code:
            cluster.join(name, "second", federation)
        # The federation's file has n2's first address, so `preflight` leads them to this.
        edit(name, lambda text: text if "[peers.1]" in text else text + MOVED.format(1))
        cluster.start(name)
    _, links = cluster.open_round("vote", more='federation = "../second"')
    cluster.cast("vote", [links["1"]])
    cluster.stop("n4")
    said = cluster.vote("vote", links["2"], "--patience", 20)
    assert said.code == 0 or (said.code == 4 and 2 in cluster.status("n0", "vote")["absent"]), said
    promise(said.code == 0, "nodes call one body at another's machine, so one fault stops the board")
