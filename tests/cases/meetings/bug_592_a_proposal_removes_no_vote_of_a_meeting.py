"""The organiser, who made the chair's key, uploads a proposal that is long over, with the id of the vote that it then calls.

The id follows from the call and the servers' prekeys (spec 5.5). Those are on the board, so every node has them. The case
takes the same public keys from the names of the servers' files. The control uploads an id that is no round's.
"""

import json
import os
import struct
import time

from rig import CONTROL, promise, within
from rig.guards import Guards, Organiser
from rig.signing import canonical, post, tagged

with Guards() as cluster:
    series, links = cluster.open_meeting("congress")
    register, organiser = cluster.register("congress"), Organiser(cluster)
    first = cluster.hold("congress", "Motion 1", links)
    cluster.ok("chair", "result", cwd="congress/chair")

    # The second vote's manifest, made from the first one's.
    text = cluster.get("n1", f"/registers/{register[:16]}/v1/files/{first}").decode().replace("Motion 1", "Motion 2")
    old = json.loads(text)
    wording = canonical({"title": old["title"], "questions": old["form"]["questions"]})
    now = int(time.time() * 1000)
    shift = now + 20_000 - old["times"]["close_ms"]
    times = {"open_ms": now} | {name: old["times"][name] + shift for name in ("close_ms", "cutoff_ms", "latest_cutoff_ms")}
    call = bytes.fromhex(series) + struct.pack("<IQQI", 2, times["open_ms"], times["close_ms"], len(wording)) + wording
    nonce = tagged("parmix v4 call", call).hex()
    manifest = json.loads(text.replace(old["nonce"], nonce).replace(old["nonce"][:16], nonce[:16]))
    manifest["times"].update(times)
    manifest["series"]["number"] = 2
    for server in manifest["servers"]:
        keys = [file.name.split("-") for file in (cluster.dir / server["name"] / "registers" / register / "secrets").iterdir()]
        server["box_key"] = min(keys, key=lambda key: int(key[0]))[1]
    round = tagged("parmix v3 manifest", canonical(manifest)).hex()

    # Each node gets terms that take no key of its own, ended a month ago, and name a register that does not exist.
    id, keys = os.urandom(32).hex() if CONTROL else round, organiser.keys()
    for at, name in enumerate(cluster.names):
        others = keys | {"of_nodes": [None if it == at else key for it, key in enumerate(keys["of_nodes"])]}
        print(name, organiser.upload(name, "round", id, others, now - 30 * 86_400_000, register=os.urandom(32).hex()))

    called = post(cluster, register, b"\x07\x05" + call, "congress/chair/chair.key")
    assert called == 200 or not CONTROL
    if called == 200:
        receipts = 0
        if within(10, lambda: cluster.standing(register, round) == "open"):
            receipts = sum(cluster.vote_in(round, link, "Against").code == 0 for link in links.values())
        def has_ended():
            return cluster.standing(register, round) in ("retired", "aborted")
        if not within(60, has_ended):
            print("no secret on", [name for name in cluster.server_names if not cluster.secret(name, round).exists()])
            for name in cluster.server_names:
                print("abort:", cluster.attempt(10, "abort", name, "--round", round, "--reason", "It is stuck.", say="yes\n"))
        within(10, has_ended)
        print(f"vote 2 has {receipts} receipts, and is", cluster.standing(register, round))
        print("stops of the register:", {name: len(cluster.stops(name)) for name in cluster.names})
        promise(has_ended(), f"a vote with {receipts} receipts has no result, and cannot be aborted")
