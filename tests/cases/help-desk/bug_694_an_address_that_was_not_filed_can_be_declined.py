"""A clerk asks for a wrong address. It is confirmed while the log cannot be written, which fails and files nothing. The clerk takes it back.
In the control nobody confirms."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import Console, members

REQUESTS = "votes/vote/desk/requests"

with Cluster() as cluster:
    cluster.open_round("vote", members=members(5))
    console = Console(cluster)
    clerk, file = console.add("clerk"), cluster.dir / "vote/acts.log"
    path = f"{REQUESTS}/" + clerk.ok("POST", REQUESTS, {"kind": "address", "id": "1", "cells": {"email": "wrong@members.test"}})["ticket"]
    file.rename(cluster.dir / "away")
    file.mkdir()
    CONTROL or print(console.officer.ask("POST", path, {}))
    file.rmdir()
    (cluster.dir / "away").rename(file)
    assert "wrong@" not in str(clerk.ok("POST", "votes/vote/desk/search", {"words": "1"}))
    print(said := clerk.ask("DELETE", path))
    promise(said[0] == 200, 'a request that changed nothing "may take effect at any time", and can be settled only by filing the wrong address')
