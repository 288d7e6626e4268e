"""Signs and sends what the holder of a key could, without `parmix`."""

import hashlib
import json
import struct
import urllib.error
import urllib.request

from .cluster import OPENER

ORGANISER = "federation/organiser.key"
P, Q = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P
BASE = 15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, P) % P


def times_base(scalar):
    def add(a, b):
        t = D * a[0] * b[0] * a[1] * b[1]
        return (a[0] * b[1] + b[0] * a[1]) * pow(1 + t, -1, P) % P, (a[1] * b[1] + a[0] * b[0]) * pow(1 - t, -1, P) % P

    total, power = (0, 1), BASE
    while scalar:
        total, power, scalar = add(total, power) if scalar & 1 else total, add(power, power), scalar >> 1
    return (total[1] | (total[0] & 1) << 255).to_bytes(32, "little")


def sign(seed, message):
    """Ed25519, from RFC 8032."""
    def number(data):
        return int.from_bytes(hashlib.sha512(data).digest(), "little") % Q
    halves = hashlib.sha512(seed).digest()
    secret, nonce = int.from_bytes(halves[:32], "little") & (2**254 - 8) | 2**254, number(halves[32:] + message)
    commitment = times_base(nonce)
    return commitment + ((nonce + number(commitment + times_base(secret) + message) * secret) % Q).to_bytes(32, "little")


def tagged(tag, data):
    """BLAKE3's key derivation."""
    iv = 0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19
    quarters = [(i, 4 + (i + s) % 4, 8 + (i + 2 * s) % 4, 12 + (i + 3 * s) % 4) for s in (0, 1) for i in range(4)]

    def compress(key, block, counter, flags):
        v, m = [*struct.unpack("<8I", key), *iv[:4], counter, 0, len(block), flags], struct.unpack("<16I", block.ljust(64, b"\0"))
        for _ in range(7):
            for i, (a, b, c, d) in enumerate(quarters):
                for x, y, z, word, by in (a, b, d, m[2 * i], 16), (c, d, b, 0, 12), (a, b, d, m[2 * i + 1], 8), (c, d, b, 0, 7):
                    v[x] = (v[x] + v[y] + word) % 2**32
                    v[z] = ((v[z] ^ v[x]) * (2**32 + 1) >> by) % 2**32
            m = [m[i] for i in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
        return struct.pack("<8I", *(v[i] ^ v[i + 8] for i in range(8)))

    def tree(key, data, mode, chunk=0, root=8):
        if len(data) > 1024:
            left = 1 << (len(data) - 1).bit_length() - 1
            halves = tree(key, data[:left], mode, chunk, 0) + tree(key, data[left:], mode, chunk + left // 1024, 0)
            return compress(key, halves, 0, mode | 4 | root)
        for at in range(0, len(data), 64):
            key = compress(key, data[at : at + 64], chunk, mode | (at == 0) | (2 | root) * (at + 64 >= len(data)))
        return key

    return tree(tree(struct.pack("<8I", *iv), tag.encode(), 32), data, 64)


def canonical(value):
    return (json.dumps(value, indent=2, ensure_ascii=False) + "\n").encode()


def send(url, body, method="POST", **headers):
    """The status and the body of the answer."""
    request = urllib.request.Request(url, body, {"Content-Type": "application/octet-stream", **headers}, method=method)
    try:
        with OPENER.open(request, timeout=40) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def post(cluster, register, act, key=ORGANISER):
    """Signs an act (spec 5.4), sends it, and returns the HTTP status."""
    entry = act + sign((cluster.dir / key).read_bytes(), tagged("parmix v4 act", bytes.fromhex(register) + act))
    return send(f"{cluster.urls['n1']}/registers/{register[:16]}/v1/acts", entry)[0]
