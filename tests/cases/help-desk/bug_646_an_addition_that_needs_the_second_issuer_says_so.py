"""With two issuers, the console calls an addition or a removal done only once it has taken effect."""

from rig import promise
from rig.console import Console, change
from rig.guards import Guards, open_with_two_issuers

with Guards() as cluster:
    open_with_two_issuers(cluster)
    change(cluster, "second", "revoke", "4")
    console = Console(cluster)
    clerk = console.add("clerk")

    def expect(kind, folder, asked):
        outcome = console.settle(clerk, folder, **asked)
        promise(outcome == {"kind": kind}, f"the outcome at the {folder} issuer is {outcome}, and not {kind}")

    late = {"kind": "add", "id": "11", "cells": {"id": "11", "name": "Eve"}}
    expect("half-added", "first", late)
    found = clerk.ok("POST", "votes/first/desk/search", {"words": "Eve"})
    promise([it["id"] for it in found] == ["11"], "the row of a member who is half added is not on file")
    expect("done", "second", late)
    expect("done", "first", {"kind": "revoke", "id": "4"})

    # This member's old slot still has its vote, and the new one has none yet.
    expect("half-revoked", "first", {"kind": "revoke", "id": "3"})
    expect("half-added", "first", {"kind": "add", "id": "3", "cells": {"id": "3"}})
