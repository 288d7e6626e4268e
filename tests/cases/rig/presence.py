"""What a ballot page tells the servers before its member casts (spec-clients.md, Presence)."""

import base64
import http.client
import struct
import time

from .cluster import Cluster
from .signing import sign, tagged


def presence(round: str, link: str, is_here: bool = True, at_s: float | None = None) -> bytes:
    """Signs one with the credential in `link`, in a round with one issuer."""
    body = base64.urlsafe_b64decode(link.split("#")[1])[32:49]
    at_ms = int(1000 * (time.time() if at_s is None else at_s))
    unsigned = body[:4] + struct.pack("<Q?", at_ms, not is_here) + body[4:5]
    digest = tagged("parmix v5 presence", bytes.fromhex(round) + unsigned)
    return unsigned + sign(tagged("parmix v3 credential", body), digest)


def tell(cluster: Cluster, name: str, path: str, body: bytes, address: str) -> int:
    """Sends a presence from `address` to a node, where the round has this `path`. Returns the HTTP status."""
    port = int(cluster.urls[name].split(":")[-1])
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=8, source_address=(address, 0))
    try:
        connection.request("POST", f"{path}/v1/presence", body)
        return connection.getresponse().status
    finally:
        connection.close()
