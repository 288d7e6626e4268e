"""What the cases about the roles' guards share."""

import base64
import hashlib
import json
import os
import re
import shutil
import struct

from .life import Life
from .signing import ORGANISER, send, sign, tagged, times_base


class Guards(Life):
    def make_federation(self, *args):
        self.federation = super().make_federation(*args)
        return self.federation


class Organiser:
    """Uploads proposals with the organiser's key, and with what the nodes serve to anybody."""

    def __init__(self, cluster):
        self.cluster, self.seed, self.taken = cluster, (cluster.dir / ORGANISER).read_bytes(), []
        self.nodes = json.loads((cluster.dir / "federation/federation.json").read_text())["nodes"]

    def keys(self):
        """An unused one-time key of each node."""
        own = [json.loads(self.cluster.get(name, "/v1/box-keys"))[at] for at, name in enumerate(self.cluster.names)]
        keys = [next(key for key in offer if key not in self.taken) for offer in own]
        self.taken += keys
        return {"salt": os.urandom(32).hex(), "of_nodes": keys}

    @staticmethod
    def encode(keys):
        def one(it):
            return b"\1" + bytes.fromhex(it["key"]) + struct.pack("<Q", it["expires_ms"]) + bytes.fromhex(it["signature"]) if it else b"\0"
        return bytes.fromhex(keys["salt"]) + struct.pack("<I", len(keys["of_nodes"])) + b"".join(map(one, keys["of_nodes"]))

    def nonce(self, keys):
        return tagged("parmix v3 nonce", bytes.fromhex(self.cluster.federation) + self.encode(keys)).hex()

    def upload(self, name, kind, id, keys, until_ms, register=None, file=b"", roll=b""):
        """`PUT /v1/proposals/{id}` on one node. Returns the status and the body of its answer."""
        on = register and {"register": register, "vote": id, "at_ms": 0, "proposes": "", "withdraws": ""}
        terms = {"federation": self.cluster.federation, "kind": kind, "id": id, "keys": keys, "until_ms": until_ms}
        terms |= {"file_bytes": len(file), "roll_bytes": len(roll), "on": on}
        signed = bytes.fromhex(self.cluster.federation) + bytes([["register", "round", "series"].index(kind)]) + bytes.fromhex(id)
        signed += self.encode(keys) + struct.pack("<QQQ", until_ms, len(file), len(roll))
        signed += b"\1" + bytes.fromhex(register + id) + bytes(16) if on else b"\0"
        head = json.dumps({"terms": terms, "signature": sign(self.seed, tagged("parmix v4 proposal", signed)).hex()}).encode()
        to = self.nodes[self.cluster.names.index(name)]["key"]
        headers = {"parmix-pass": sign(self.seed, tagged("parmix v3 upload", bytes.fromhex(id + to))).hex()}
        return send(f"{self.cluster.urls[name]}/v1/proposals/{id}", struct.pack("<I", len(head)) + head + file + roll, "PUT", **headers)


def open_with_two_issuers(cluster, **plan):
    """Sets up a vote in the folders `first` and `second`. Returns the round's id, and each member's two links."""
    cluster.new("first", **plan | {"more": 'second_issuer = "The scrutineers"\n' + plan.get("more", "")})
    return open_with_second(cluster, "first")


def open_with_second(cluster, folder):
    """The same for a vote that is written in `folder`."""

    def give(source, to, *names):
        for name in names:
            shutil.copy(cluster.dir / source / name, cluster.dir / to / name)

    cluster.run("propose", cwd=folder, say="yes\n")
    (cluster.dir / "second").mkdir()
    give(folder, "second", "for-second-issuer.secret", "round.toml", "members.csv")
    cluster.ok("issuer", "second", cwd="second", say="yes\n")
    give("second", folder, "roll.bin", "roll.json")
    round = cluster.propose(folder)
    cluster.approve(round)
    first = cluster.invite(folder)
    give(folder, "second", "manifest.json", "register.json")
    second = cluster.invite("second")
    return round, {id: (first[id], second[id]) for id in first}


def link_in(said):
    return re.search(r"http\S+#\S{72}", said.text)[0]


def slot_of(link):
    return struct.unpack_from("<I", base64.urlsafe_b64decode(link.split("#")[1]), 32)[0]


class Issuer:
    """Signs changes (spec 5.3) with the secrets in one issuer's own folder."""

    def __init__(self, cluster, folder, number):
        self.cluster, self.number, self.register = cluster, number, cluster.register(folder)
        self.seed = tagged("parmix v3 issuer key", (cluster.dir / folder / "issuer.secret").read_bytes()[:32])
        self.pseudonyms = (cluster.dir / folder / "pseudonyms.secret").read_bytes()[:32]

    def add(self, id, slot, leaving=None):
        """Fills its half of a late slot. With `leaving`, a slot and its version, that is a move. Returns the link, or None if refused."""
        line, body = bytes.fromhex(self.register), struct.pack("<IB", slot, self.number << 7 | 1) + os.urandom(12)
        secret = hashlib.sha512(tagged("parmix v3 credential", body)).digest()[:32]
        key = times_base(int.from_bytes(secret, "little") & (2**254 - 8) | 2**254)
        pseudonym = tagged("parmix v4 pseudonym", self.pseudonyms + line + struct.pack("<BI", 1, len(id)) + id.encode())[:16]
        action = b"\5" + key + pseudonym + struct.pack("<II", 0, slot) if leaving else b"\4" + key + pseudonym + bytes(4)
        member, version = leaving or (slot, 0)
        change = struct.pack("<I16sIBB", self.cluster.board(self.register)["stage"], os.urandom(16), member, self.number, version) + action
        entry = b"\5" + change + sign(self.seed, tagged("parmix v4 change", line + change))
        if send(f"{self.cluster.urls['n1']}/registers/{self.register[:16]}/v1/changes", entry)[0] == 200:
            return "http://localhost:1/#" + base64.urlsafe_b64encode(line + body + tagged("parmix v3 credential check", line + body)[:5]).decode()
