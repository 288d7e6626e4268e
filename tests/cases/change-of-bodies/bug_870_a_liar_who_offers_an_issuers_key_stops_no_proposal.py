"""One server of four lies. The one-time key that it offers is the register's issuer's public key, signed with its own key.
A later vote must be proposed all the same. One issuer's key in sixteen is also a valid box key, so the set-up draws until it has one.
In the control the liar offers another key of the same kind."""

import json
import shutil
import struct

from rig import CONTROL, promise
from rig.operator import AT_ONCE, Bodies
from rig.signing import D, P, sign, tagged


def is_point(key):
    """Ristretto255's decoding, from RFC 9496."""
    s = int.from_bytes(key, "little")
    if s >= P or s & 1:
        return False
    u1, u2 = (1 - s * s) % P, (1 + s * s) % P
    v = (-D * u1 * u1 - u2 * u2) % P
    w = v * u2 * u2 % P
    root = pow(w, (P + 3) // 8, P)
    root = root if root * root % P == w else root * pow(2, (P - 1) // 4, P) % P
    if root * root % P != w or not root:
        return False
    inverse = pow(root, -1, P)
    x = 2 * s * inverse * u2 % P
    x = P - x if x & 1 else x
    y = u1 * inverse * inverse * u2 * v % P
    return bool(y) and not x * y % P & 1


with Bodies() as cluster:
    while True:
        cluster.new("annual", more=AT_ONCE)
        cluster.run("propose", cwd="annual", say="no\n")
        issuer = json.loads((cluster.dir / "annual/roll.json").read_text())["issuers"][0]["key"]
        if is_point(bytes.fromhex(issuer)):
            break
        shutil.rmtree(cluster.dir / "annual")
    cluster.approve(first := cluster.propose("annual"))
    cluster.cast("annual", list(cluster.invite("annual").values())[:3])
    cluster.close("annual")
    cluster.await_retirement(first)

    offers = json.loads(cluster.get("n3", "/v1/box-keys"))
    key, expires_ms = offers[3][0]["key"] if CONTROL else issuer, offers[3][0]["expires_ms"]
    own = json.loads((cluster.dir / "n3/public.json").read_text())["node"]["key"]
    digest = tagged("parmix v3 one-time key", bytes.fromhex(own + key) + struct.pack("<Q", expires_ms))
    signature = sign((cluster.dir / "n3/secrets/signing.key").read_bytes(), digest).hex()
    offers[3] = [{"key": key, "expires_ms": expires_ms, "signature": signature}]
    cluster.lie("n3", lambda path: offers if path == "/v1/box-keys" else None)

    cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h")
    for attempt in range(3):
        said = cluster.run("propose", cwd="autumn", say="yes\n")
        print(said.code, said.err.strip()[-300:])
        if said.code == 0:
            break
        cluster.edit("autumn", f"in {5 + attempt}h", f"in {6 + attempt}h")
    promise(said.code == 0, "one liar keeps every later vote from being proposed")
