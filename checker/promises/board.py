"""Reads the public record and receipts, as docs/spec.md and spec-registers.md define them."""

import json
import struct
from collections import namedtuple
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property, lru_cache

from blake3 import blake3
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from .census import BY_PROXY, Census

Header = namedtuple("Header", "height view parent time_ms count root")
Input = namedtuple("Input", "digest member randomness time_ms is_by_proxy", defaults=[False])
Task = namedtuple("Task", "kind batch step")
Statement = namedtuple("Statement", "server position time_ms body")
Extension = namedtuple("Extension", "cutoff_ms consents")
Exposure = namedtuple("Exposure", "author task digest")
Consent = namedtuple("Consent", "server batch blob time_ms is_signed")
Remix = namedtuple("Remix", "position consents")
Receipt = namedtuple("Receipt", "digest header finality")

HEADER = struct.Struct("<QQ32sQI32s")
DEAL, KEY, COIN, OFFER, VOUCH, ACCUSE, ABORT, CONFIRM, EXTEND, EXPOSE, REMIX, ARCHIVED, EARLY_COIN = range(13)
PLEDGE = 14
# The first byte of each kind of entry but a submission.
STATEMENT, PAPER_MARK, CHANGE, ACT, MARKER, OPENING, INHERITED_MARK = 1, 3, 5, 7, 9, 11, 13
CLOSE = bytes([ACT, 8])
ANCHORED = b"\xff" * 8


class Invalid(Exception):
    """Bytes that are not what the specification says."""


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, length):
        start, self.at = self.at, self.at + length
        if self.at > len(self.data):
            raise Invalid("it ends too soon")
        return self.data[start : self.at]

    def number(self, length):
        return int.from_bytes(self.take(length), "little")

    def sized(self):
        return self.take(self.number(4))

    def rest(self):
        return self.take(len(self.data) - self.at)

    def task(self):
        kind = ("shuffle", "share", "output")[self.number(1)]
        return Task(kind, self.number(4), self.number(2) if kind == "shuffle" else None)

    def offer(self):
        """The task, the blobs' digests and lengths, and the bytes of an offer."""
        start, task = self.at, self.task()
        self.take(32)  # The name of its input.
        blobs = [(self.take(32).hex(), self.number(8)) for _ in range(self.number(4))]
        self.sized(), self.sized()
        return task, blobs, self.data[start : self.at]


def tagged(tag, data, version=3):
    return blake3(data, derive_key_context=f"parmix v{version} {tag}").digest()


@lru_cache(maxsize=1 << 16)
def branch(pair):
    """Cached, since the receipts of one block share most of their paths."""
    return tagged("branch", pair)


def is_signed(key, message, signature):
    try:
        VerifyKey(bytes(key)).verify(message, signature)
        return True
    except BadSignatureError:
        return False


def quorum(nodes):
    return nodes - (nodes - 1) // 3


def fields(header):
    return Header(*HEADER.unpack(header))


def varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + varint(value >> 7)


def chain(words, link=bytes(32)):
    for at in range(len(words), 0, -32):
        link = blake3(words[at - 32 : at] + link).digest()
    return link


def chained(entry, short=False):
    """What the leaf takes of an entry that is shaped like a submission, or None. A short one ends in a link (2.3)."""
    for tail in (128, 193):
        words = entry[5:-tail]
        if len(words) >= 64 and len(words) % 32 == 0 and entry[0] % 2 == 0:
            return entry[:5] + (chain(words[:-32], words[-32:]) if short else chain(words)) + entry[-tail:]
    return None


def leaf(entry, short=False):
    submission = chained(entry, short)
    return tagged("submission leaf", submission) if submission else tagged("leaf", entry)


def unpack(blob):
    """The 30 bytes that each point of a batch's packed plaintexts carries, joined (3.8)."""
    pad, pieces, at = b"\xff" * 31 + b"\0", [], 0
    while at < len(blob):
        kept = blob[at]
        pieces.append((blob[at + 1 : at + 1 + kept] + pad[kept:])[1:31])
        at += 1 + kept
    return b"".join(pieces)


def tree_root(entries, short=False):
    level = [leaf(entry, short) for entry in entries] or [bytes(32)]
    while len(level) > 1:
        pairs = [level[at : at + 2] for at in range(0, len(level), 2)]
        level = [branch(b"".join(pair)) if pair[1:] else pair[0] for pair in pairs]
    return level[0]


def read_receipt(data):
    """Checks the path from the entry to the header. Finality is left to the caller, since receipts share it."""
    reader = Reader(data)
    entry = reader.sized()
    return Receipt(blake3(entry).hexdigest(), holder_of(entry, reader), reader.rest())


def holder_of(entry: bytes, reader: Reader) -> bytes:
    """Reads a header, and a path from the entry to its root."""
    header, index = reader.take(HEADER.size), reader.number(4)
    path = Reader(reader.take(32 * reader.number(4)))
    *_, count, root = HEADER.unpack(header)
    if index >= count:
        raise Invalid("its index is outside the block")
    digest = leaf(entry)
    while count > 1:
        if index % 2:
            digest = branch(path.take(32) + digest)
        elif index + 1 < count:
            digest = branch(digest + path.take(32))
        index, count = index // 2, (count + 1) // 2
    if path.rest() or digest != root:
        raise Invalid("its path does not lead to the block's root")
    return header


def last_descendant(header: bytes, reader: Reader) -> bytes:
    for _ in range(reader.number(4)):
        child = reader.take(HEADER.size)
        if (fields(child).parent, fields(child).height) != (tagged("header", header), fields(header).height + 1):
            raise Invalid("its headers form no chain")
        header = child
    return header


@dataclass
class Offer:
    """An offer on the board. Positions count the board's statements."""

    task: Task
    author: int
    digest: str
    blobs: list
    lengths: list
    position: int
    time_ms: int
    vouchers: set
    accusers: set = field(default_factory=set)
    accepted_at: int = None


@dataclass
class Pledge:
    """A server's word that it shuffles only this blob in a slot."""

    task: Task
    server: int
    blob: str
    position: int


class Record:
    """The board, replayed only as far as the promises need. Proofs are for a verifier."""

    def __init__(self, folder, short=False):
        """With `short`, it is the record of the answers alone."""
        self.folder, self._short = folder, short
        text = (folder / "manifest.json").read_bytes()
        self.manifest, self.round = json.loads(text), tagged("manifest", text)
        self.register = bytes.fromhex(self.manifest["register"])
        self.result = json.loads((folder / "result.json").read_bytes())
        nodes = self.manifest["servers"] + self.manifest["witnesses"]
        self.keys = [VerifyKey(bytes.fromhex(node["key"])) for node in nodes]
        self.headers, self.inputs, self.offers, self.coin_times = [], [], [], []
        self.deals, self.announcements, self.confirmations, self.extensions = [], [], [], []
        self.archived, self.early_coin_times, self.pledges = [], [], []
        self.planned_cutoff_ms = self.manifest["times"]["cutoff_ms"]
        # Offers that their author signed and another server posted; and submissions and changes, in the board's order.
        self.exposures, self.members_entries, self.remixes = [], [], []
        self._offers, self._accepted, self._position = {}, set(), 0
        self._read(Reader((folder / "board.log").read_bytes()))

    def blob(self, digest):
        data = (self.folder / "blobs" / digest).read_bytes()
        if blake3(data).hexdigest() != digest:
            raise Invalid(f"blob {digest} has another digest")
        return data

    def rows(self, output, width):
        """The plaintexts of an offer of an output."""
        text = unpack(self.blob(output.blobs[0]))
        return (text[at : at + 30 * width] for at in range(0, len(text), 30 * width))

    @cached_property
    def census(self):
        return Census(self.manifest, self.inputs)

    @property
    def cutoff_ms(self):
        """The cutoff in force at the seal, in Unix time."""
        return self.extensions[-1].cutoff_ms if self.extensions else self.planned_cutoff_ms

    def consenters(self, extension):
        """The servers whose signatures on this extension are true."""
        servers = set()
        for server, signature in extension.consents:
            message = tagged("extension", self.round + struct.pack("<HQ", server, extension.cutoff_ms))
            with suppress(BadSignatureError, IndexError):
                self.keys[: len(self.manifest["servers"])][server].verify(message, signature)
                servers.add(server)
        return servers

    def accepted(self, kind):
        return [offer for offer in self.offers if offer.task.kind == kind and offer.accepted_at is not None]

    def signers(self, header, finality):
        """The nodes whose certificate proves this header."""
        reader = Reader(finality)
        section = last_descendant(header, reader)
        if reader.take(8) != ANCHORED:
            raise Invalid("it has no anchor")
        header = last_descendant(holder_of(bytes([MARKER]) + self.round + section, reader), reader)
        views = varint(reader.number(8)) + varint(reader.number(8))
        message = b"\x38parmix v3 board" + self.register + b"_FINALIZE\0" + views + tagged("header", header)
        votes = [(reader.number(2), reader.take(64)) for _ in range(reader.number(4))]
        signers = [node for node, _ in votes]
        if reader.rest() or signers != sorted(set(signers)) or len(signers) < quorum(len(self.keys)):
            raise Invalid("its certificate is not a quorum of distinct nodes")
        for node, signature in votes:
            # libsodium is stricter than ZIP-215, but only about signatures that no honest signer makes.
            try:
                self.keys[node].verify(message, signature)
            except (BadSignatureError, IndexError):
                raise Invalid(f"the signature of node {node} is false") from None
        return frozenset(signers)

    def _read(self, log):
        if log.take(16) != (b"parmix v3 short\n" if self._short else b"parmix v3 board\n"):
            raise Invalid("board.log has another beginning")
        parent, time_ms = tagged("chain", self.round, 4), 0
        has_opened = False
        while frame := log.sized():
            block = Reader(frame)
            self.headers.append(block.take(HEADER.size))
            header = fields(self.headers[-1])
            entries = [block.sized() for _ in range(header.count)]
            root = tree_root(entries, self._short)
            if (header.height, header.parent, header.root) != (len(self.headers), parent, root):
                raise Invalid(f"block {len(self.headers)} does not fit the chain")
            parent, time_ms = tagged("header", self.headers[-1]), max(time_ms, header.time_ms)
            for entry in entries:
                if entry[0] not in (STATEMENT, ACT, OPENING):
                    self.members_entries.append((time_ms, entry))
                if entry[0] % 2 == 0:
                    if not has_opened:
                        raise Invalid("an input stands before the opening")
                    is_by_proxy, member = divmod(int.from_bytes(entry[1:5], "little"), BY_PROXY)
                    self.inputs.append(Input(blake3(entry).hexdigest(), member, entry[5:37], time_ms, bool(is_by_proxy)))
                elif entry[0] == OPENING:
                    has_opened = True
                elif entry[:2] == CLOSE:
                    self.planned_cutoff_ms += int.from_bytes(entry[34:42], "little") - self.manifest["times"]["close_ms"]
                elif entry[0] == STATEMENT:
                    self._statement(Reader(entry[1:-64]), time_ms)
        self.signers(self.headers[-1], log.rest())

    def _statement(self, reader, time_ms):
        self._position += 1
        server, tag = reader.number(2), reader.number(1)
        if tag in (DEAL, KEY, CONFIRM):
            statements = {DEAL: self.deals, KEY: self.announcements, CONFIRM: self.confirmations}[tag]
            statements.append(Statement(server, self._position, time_ms, reader.rest()))
        elif tag == ARCHIVED:
            self.archived.append(Statement(server, self._position, time_ms, reader.rest()))
        elif tag == EXTEND:
            cutoff_ms = reader.number(8)
            consents = [(reader.number(2), reader.take(64)) for _ in range(reader.number(4))]
            self.extensions.append(Extension(cutoff_ms, consents))
        elif tag == REMIX:
            consents = [self._remix_consent(reader) for _ in range(reader.number(4))]
            if not consents:
                raise Invalid(f"server {server} posts a remix with no consents")
            self.remixes.append(Remix(self._position, consents))
        elif tag == COIN:
            self.coin_times.append(time_ms)
        elif tag == EARLY_COIN:
            self.early_coin_times.append(time_ms)
        elif tag == OFFER:
            task, blobs, encoded = reader.offer()
            digest = tagged("offer", encoded).hex()
            names, lengths = [name for name, _ in blobs], [length for _, length in blobs]
            offer = Offer(task, server, digest, names, lengths, self._position, time_ms, {server})
            self.offers.append(offer)
            self._offers[task, server, digest] = offer
            self._settle(offer)
        elif tag == PLEDGE:
            task = Task("shuffle", reader.number(4), reader.number(2))
            self.pledges.append(Pledge(task, server, reader.take(32).hex(), self._position))
        elif tag == EXPOSE:
            author = reader.number(2)
            for _ in range(2):
                task, _, encoded = reader.offer()
                message = tagged("statement", self.round + struct.pack("<HB", author, OFFER) + encoded)
                if not is_signed(self.keys[author], message, reader.take(64)):
                    raise Invalid(f"server {server} exposes an offer that server {author} did not sign")
                self.exposures.append(Exposure(author, task, tagged("offer", encoded).hex()))
        elif tag in (VOUCH, ACCUSE):
            offer = self._offers.get((reader.task(), reader.number(2), reader.take(32).hex()))
            if offer is None:
                raise Invalid(f"server {server} speaks of an offer that is not on the board")
            (offer.vouchers if tag == VOUCH else offer.accusers).add(server)
            self._settle(offer)

    def _remix_consent(self, reader):
        signed, signature = reader.take(54), reader.take(64)
        server, batch, blob, _, time_ms = struct.unpack("<HI32sQQ", signed)
        is_server = server < len(self.manifest["servers"])
        is_true = is_server and is_signed(self.keys[server], tagged("remix", self.round + signed), signature)
        return Consent(server, batch, blob.hex(), time_ms, is_true)

    def _settle(self, offer):
        if len(offer.vouchers) <= self.manifest["tolerate"] or offer.task in self._accepted:
            return
        # Checking a claim takes group arithmetic. The accepted plaintexts are compared with the ballots instead.
        if offer.task.kind == "output" and self._false_output(offer):
            return
        if offer.task.kind != "share":
            offer.accepted_at = self._position
            self._accepted.add(offer.task)

    def _false_output(self, offer):
        evidence = {"lie": "false-output", "task": {"kind": "output", "batch": offer.task.batch}}
        return {"server": offer.author, "evidence": evidence} in self.result["blamed"]
