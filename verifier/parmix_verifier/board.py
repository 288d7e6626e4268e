"""Blocks, certificates and inclusion (Part 2), and the log that holds them (4.1)."""

from dataclasses import dataclass
from typing import NamedTuple

from . import signatures
from .encoding import Reader, pieces
from .errors import Refused, require
from .hashing import chain, chain_to_link, tagged

WHOLE_MAGIC, SHORT_MAGIC = b"parmix v3 board\n", b"parmix v3 short\n"
ANCHORED = 2**64 - 1
MAX_ENTRIES, MAX_ENTRY_BYTES, MAX_BODY_BYTES = 65_536, 262_144, 4_194_304


@dataclass(frozen=True)
class Committee:
    round: bytes
    keys: list
    register: bytes | None = None  # on whose board the round is a chain of sections (5.2)

    @property
    def quorum(self):
        return len(self.keys) - (len(self.keys) - 1) // 3

    @property
    def genesis(self):
        return tagged("parmix v4 chain" if self.register else "parmix v3 genesis", self.round)

    def message(self, view, parent_view, name):
        board = self.register or self.round
        return b"\x38parmix v3 board" + board + b"_FINALIZE\x00" + _varint(view) + _varint(parent_view) + name


def _varint(x):
    return bytes([x]) if x < 128 else bytes([x % 128 + 128]) + _varint(x // 128)


def cut(entry):
    """The head, words and tail of an entry that is shaped like a submission (2.2), or None."""
    for tail in 128, 193:
        words = len(entry) - 5 - tail
        if words >= 64 and words % 32 == 0 and entry[0] % 2 == 0:
            return entry[:5], entry[5:-tail], entry[-tail:]
    return None


def shortened(entry, p):
    """An entry as a short block has it (2.3)."""
    if not cut(entry):
        return entry
    head, words, tail = cut(entry)
    return head + words[: 32 * p] + chain(words[32 * p :]) + tail


def _leaf(entry, p=None):
    """Here and below, `p` is given for a short block alone."""
    if not cut(entry):
        return tagged("parmix v3 leaf", entry)
    head, words, tail = cut(entry)
    # Any other cut would give the same root.
    require(not p or len(words) == 32 * (p + 1), "a short entry has the wrong number of words")
    return tagged("parmix v3 submission leaf", head + (chain_to_link(words) if p else chain(words)) + tail)


def _branch(left, right):
    return tagged("parmix v3 branch", left + right)


def root_of(entries, p=None):
    level = [_leaf(entry, p) for entry in entries]
    while len(level) > 1:
        level = [_branch(*pair) if len(pair) == 2 else pair[0] for pair in pieces(level, 2)]
    return level[0] if level else bytes(32)


def _root_by_path(entry, index, count, path):
    require(index < count, "the index is not below the count")
    d, siblings = _leaf(entry), Reader(b"".join(path))
    while count > 1:
        if index % 2 == 1:
            d = _branch(siblings.digest(), d)
        elif index + 1 < count:
            d = _branch(d, siblings.digest())
        index, count = index // 2, (count + 1) // 2
    siblings.finish()
    return d


class Header:
    def __init__(self, reader):
        data = self.data = reader.take(92)
        self.name = tagged("parmix v3 header", data)
        fields = Reader(data)
        self.height, self.view, self.parent = fields.u64(), fields.u64(), fields.digest()
        self.time_ms, self.count, self.root = fields.u64(), fields.u32(), fields.digest()

    def follows(self, height, name):
        return self.height == height + 1 and self.parent == name


class Block:
    """A block whose entries match its header. They stay in `data`, which may be the whole log."""

    def __init__(self, data, start, end, p=None):
        reader = Reader(data, start, end)
        self.header = Header(reader)
        self._body = (data, reader.at, end)
        require(self.header.count <= MAX_ENTRIES, "it has too many entries")
        require(end - reader.at <= MAX_BODY_BYTES, "it is too long")
        root = root_of((entry for _, entry in self.entries()), p)
        require(root == self.header.root, "its entries do not match its root")

    def entries(self):
        """Each entry, after its offset in `data`."""
        reader = Reader(*self._body)
        for _ in range(self.header.count):
            entry = reader.bytes()
            require(len(entry) <= MAX_ENTRY_BYTES, "an entry is too long")
            yield reader.at - len(entry), entry
        reader.finish()


def _last_descendant(header: Header, reader: Reader) -> Header:
    for descendant in reader.list(lambda: Header(reader)):
        require(descendant.follows(header.height, header.name), "the headers of the finality proof are not a chain")
        header = descendant
    return header


def _holder_of(entry: bytes, reader: Reader) -> Header:
    """Reads a header, and a path from `entry` to its root."""
    header, index, path = Header(reader), reader.u32(), reader.list(reader.digest)
    require(_root_by_path(entry, index, header.count, path) == header.root, "the path does not lead to the root")
    return header


def check_finality(committee, header, reader):
    """Reads a finality, which must prove `header`."""
    header = _last_descendant(header, reader)
    if committee.register:
        require(reader.u64() == ANCHORED, "the finality of a section has no anchor")
        block = _holder_of(b"\x09" + committee.round + header.data, reader)
        require(header.view == block.height, "the section names another block")
        header = _last_descendant(block, reader)
    view = reader.u64()
    require(committee.register or view != ANCHORED, "the finality of a block has an anchor")
    message = committee.message(view, reader.u64(), header.name)
    votes = reader.list(lambda: (reader.u16(), reader.take(64)))
    nodes = [node for node, _ in votes]
    require(nodes == sorted(set(nodes)), "the certificate's nodes are not strictly ascending")
    require(len(nodes) >= committee.quorum, "the certificate has fewer signatures than a quorum")
    require(nodes[-1] < len(committee.keys), "the certificate names a node that does not exist")
    for node, signature in votes:
        valid = signatures.is_valid(committee.keys[node], message, signature)
        require(valid, f"the certificate's signature by node {node} is false")


def check_inclusion(committee, entry, inclusion):
    reader = Reader(inclusion)
    check_finality(committee, _holder_of(entry, reader), reader)
    reader.finish()


class Log(NamedTuple):
    data: bytes
    blocks: list
    p: int | None  # only in the answers' record


def read_log(manifest, log):
    """A valid `board.log`."""
    reader, committee = Reader(log), manifest.committee
    magic = reader.take(len(WHOLE_MAGIC))
    p = manifest.form.short_points if magic == SHORT_MAGIC else None
    require(p or magic == WHOLE_MAGIC, "it does not begin as a board of this round does")
    blocks, parent = [], committee.genesis
    while length := reader.u32():
        try:
            block = Block(log, reader.skip(length), reader.at, p)
            require(block.header.follows(len(blocks), parent), "its height or its parent is wrong")
        except Refused as refused:
            raise Refused(f"block {len(blocks) + 1}: {refused}") from None
        blocks.append(block)
        parent = block.header.name
    require(blocks, "it has no block")
    check_finality(committee, blocks[-1].header, reader)
    reader.finish()
    return Log(log, blocks, p)
