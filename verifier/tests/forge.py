"""Records and receipts made by hand, to try both verifiers on the edges of the specification."""

import json

from parmix_verifier import board
from parmix_verifier.encoding import Reader, u16, u32, u64
from parmix_verifier.entries import is_submission, member_of
from parmix_verifier.group import G, mul
from parmix_verifier.hashing import digest, tagged
from parmix_verifier.manifest import Manifest

from .making import sign

SERVERS, CUTOFF = 4, 1000
MEMBER_SEED, ISSUER_SEEDS = b"m" * 32, [b"i" * 32, b"j" * 32, b"k" * 32]
MEMBER_KEY = sign(MEMBER_SEED, b"")[0]
_ABSENT = object()


def sized(data):
    return u32(len(data)) + data


def abort(reason=b"no"):
    return b"\x06" + sized(reason)


def _seed(node):
    return bytes([node]) * 32


def server_signature(round_id, tag, server, body):
    return sign(_seed(server), tagged(tag, round_id + u16(server) + body))[1]


def question(options=2, kind="one", **more):
    return {"title": "", "options": [""] * options, "kind": kind, **more}


def form(options=2, kind="one", comment_bytes=0, comments="together", **more):
    return {"questions": [question(options, kind)], "comment_bytes": comment_bytes, "comments": comments, **more}


def constituency(members=1, late_members=0, assumed_known=0, min_inputs=1, **more):
    counts = {"members": members, "late_members": late_members, "assumed_known": assumed_known}
    return {"name": "", **counts, "min_inputs": min_inputs, **more}


def issuing(issuers=1, late_members=0, reissues=0, **more):
    listed = [{"name": "", "key": sign(seed, b"")[0].hex()} for seed in ISSUER_SEEDS[:issuers]]
    return {"issuers": listed, "late_members": late_members, "reissues": reissues, **more}


def times(**changes):
    """A time of `None` is left out."""
    usual = {"deal_by_ms": 10, "open_ms": 30, "close_ms": CUTOFF - 100, "cutoff_ms": CUTOFF}
    usual |= {"tolerance_ms": 0, "latest_cutoff_ms": 2 * CUTOFF}
    return {name: time for name, time in (usual | changes).items() if time is not None}


def _roll(manifest):
    return MEMBER_KEY * manifest["members"] * len(manifest["issuing"]["issuers"])


def _node(number):
    key, box_key = sign(_seed(number), b"")[0].hex(), mul(number + 1, G).hex()
    return {"name": "", "key": key, "box_key": box_key, "board": "", "blobs": "", "url": ""}


def manifest_text(members=1, **changes):
    """Four servers that tolerate one. Every member on the roll has the same key."""
    manifest = {
        "version": 5,
        "languages": _ABSENT,
        "title": "TITLE",
        "description": _ABSENT,
        "help": _ABSENT,
        "nonce": "ab" * 32,
        "tolerate": 1,
        "servers": [_node(number) for number in range(SERVERS)],
        "witnesses": [],
        "form": form(),
        "members": members,
        "roll": None,
        "issuing": issuing(),
        "times": times(),
        "assumed_known": 0,
        "min_inputs": 1,
        "batches": 1,
        "min_cell": 1,
        "strict_secrecy": False,
    } | changes
    manifest["roll"] = digest(_roll(manifest)).hex()
    manifest = {field: value for field, value in manifest.items() if value is not _ABSENT}
    return json.dumps(manifest, indent=2, ensure_ascii=False) + "\n"


def last_name(record):
    """The name of a record's last block."""
    return _log(record).blocks[-1].header.name


def voters_of(record):
    entries = [entry for block in _log(record).blocks for _, entry in block.entries()]
    return [member_of(entry) for entry in entries if is_submission(entry)]


def _log(record):
    return board.read_log(Manifest((record / "manifest.json").read_bytes()), (record / "board.log").read_bytes())


def write_record(path, blocks, manifest=None, p=None, **result):
    """A block is its time and its entries. An entry is its bytes, or a server and the statement that it signs.

    With `p`, the blocks are short. By default the result is that of a round that server 0 aborts after the cutoff.
    """
    manifest = (manifest or manifest_text()).encode()
    committee = board.Committee(tagged("parmix v3 manifest", manifest), [])

    def signed(server, statement):
        signature = server_signature(committee.round, "parmix v3 statement", server, statement)
        return b"\x01" + u16(server) + statement + signature

    log, name = board.SHORT_MAGIC if p else board.WHOLE_MAGIC, committee.genesis
    for height, (time, entries) in enumerate(blocks, 1):
        entries = [entry if type(entry) is bytes else signed(*entry) for entry in entries]
        header = u64(height) + u64(0) + name + u64(time) + u32(len(entries)) + board.root_of(entries)
        entries = [board.shortened(entry, p) for entry in entries] if p else entries
        log += sized(header + b"".join(map(sized, entries)))
        name = tagged("parmix v3 header", header)
    votes = b"".join(u16(node) + sign(_seed(node), committee.message(0, 0, name))[1] for node in range(SERVERS))
    log += u32(0) + u32(0) + bytes(16) + u32(SERVERS) + votes

    usual = {"round": committee.round.hex(), "inputs": 0, "outcome": "aborted", "reason": "too-few-inputs"}
    usual |= {"requests": [{"server": 0, "reason": "no"}], "blamed": []}
    path.mkdir()
    files = {"manifest.json": manifest, "roll.bin": _roll(json.loads(manifest)), "board.log": log}
    for file, data in {**files, "result.json": json.dumps(usual | result).encode()}.items():
        (path / file).write_bytes(data)
    return path


def _path(entries, index):
    spans = [2**level for level in range((len(entries) - 1).bit_length())]
    siblings = [entries[(index // span ^ 1) * span :][:span] for span in spans]
    return [board.root_of(sibling) for sibling in siblings if sibling]


def first_receipt(record, member=None):
    """A receipt for a whole record's first submission, or this member's, proved by the record's own finality."""
    log, blocks, _ = _log(record)
    reader = Reader(log, len(board.WHOLE_MAGIC))
    headers = [reader.bytes()[:92] for _ in blocks]
    _end, beyond = reader.u32(), reader.list(lambda: reader.take(92))
    for at, block in enumerate(blocks):
        entries = [entry for _, entry in block.entries()]
        for index, entry in enumerate(entries):
            if is_submission(entry) and member in (None, member_of(entry)):
                path, later = _path(entries, index), headers[at + 1 :] + beyond
                inclusion = headers[at] + u32(index) + u32(len(path)) + b"".join(path)
                return sized(entry) + inclusion + u32(len(later)) + b"".join(later) + log[reader.at :]
    raise AssertionError(f"{record} has no such submission")
