"""During a chair's vote, the holder of the organiser's and the issuer's keys uploads two proposals, which no body approves.

The first is of a successor whose term ends at once. The second has the open vote's id, names that successor as its register,
and has no file. The control leaves the second out.
"""

import json
import time

from rig import CONTROL, promise, within
from rig.guards import Guards, Issuer, Organiser
from rig.signing import canonical, send, sign, tagged

EMPTY_LIST = "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262"

with Guards() as cluster:
    series, links = cluster.open_meeting("congress")
    register, organiser = cluster.register("congress"), Organiser(cluster)
    round = cluster.call("congress", "Motion 1")
    cluster.await_standing(register, round, "open")

    keys, now = organiser.keys(), int(time.time() * 1000)
    file = json.loads(cluster.get("n1", f"/registers/{register[:16]}/v1/register"))
    file |= {"nonce": organiser.nonce(keys), "begin_by_ms": now, "ends_ms": now + 1}
    first, changes = json.loads((cluster.dir / "congress/register.json").read_text()), {"digest": EMPTY_LIST, "bytes": 0}
    file = canonical(file | {"previous": {"register": register, "first": register, "number": 1, "changes": changes}})
    successor = tagged("parmix v4 register", file).hex()
    roll = cluster.get("n1", f"/rounds/{cluster.board(register)['rounds'][0]['name']}/v1/roll")
    issuer = Issuer(cluster, "congress", 0).seed
    signature = sign(issuer, tagged("parmix v5 endorsement", b"\0" + bytes.fromhex(successor))).hex()
    endorsement = {"role": "issuer", "key": first["issuing"]["issuers"][0]["key"], "signature": signature}
    lineage = [{"register": first, "endorsements": []}, {"register": json.loads(file), "endorsements": [endorsement]}]
    other_keys = organiser.keys()
    for name in cluster.names:
        answer = organiser.upload(name, "register", successor, keys, now, file=file, roll=roll)
        assert answer[0] == 200, answer
        answer = send(f"{cluster.urls[name]}/v1/lines/{register}", json.dumps(lineage).encode())
        assert answer[0] == 200, answer
        if not CONTROL:
            print(name, organiser.upload(name, "round", round, other_keys, now, register=successor))

    for link in links.values():
        said = cluster.vote_in(round, link)
        assert said.code == 0, said
    # Nodes hear each other's news every ten seconds, and act on it every five.
    time.sleep(25)
    cluster.ok("chair", "close", cwd="congress/chair")
    cluster.ok("chair", "result", cwd="congress/chair")
    passed = within(15, lambda: cluster.board(register).get("successor"))
    print("the successor:", passed, "and the series is", cluster.standing(register, series))
    call = cluster.attempt(20, "chair", "call", "Motion 2", cwd="congress/chair")
    print("call:", call)
    print("reissue:", str(cluster.attempt(20, "issuer", "reissue", 1, cwd="congress"))[:300])
    promise(not passed and call.code == 0, "the servers passed the roll to a register that no body has approved")
