"""Submissions (3.5), receipts (3.6), statements (3.7) and changes (3.15)."""

from dataclasses import dataclass
from typing import NamedTuple

from . import signatures
from .board import check_inclusion, cut
from .encoding import Reader, integer, pieces, u16, u32, u64
from .errors import require
from .hashing import chain, chain_to_link, tagged
from .logarithms import encryption_failure
from .manifest import Manifest
from .roll import LAST_VERSION


def is_submission(entry):
    return len(entry) > 0 and entry[0] % 2 == 0


def is_change(entry):
    return entry[:1] in (b"\x03", b"\x05")


def submission_length(manifest, p=None):
    """Here and below, `p` is given for a short submission alone."""
    return 32 * (p or manifest.form.width) + 100 + 65 * len(manifest.issuers)


def member_of(submission):
    return integer(submission[1:5])


def randomness_of(submission):
    return submission[5:37]


def ciphertext_of(submission, columns):
    return randomness_of(submission) + submission[37 + 32 * columns.start : 37 + 32 * columns.stop]


def versions_of(manifest, submission):
    """The version that a submission of the right length names for each half."""
    return [submission[0] // 2] + ([submission[-129]] if len(manifest.issuers) == 2 else [])


def submission_failure(manifest, roll, key, submission, p=None):
    """The first reason why a submission is not authentic, or None."""
    if len(submission) != submission_length(manifest, p) or not is_submission(submission):
        return "malformed"
    member, signer = manifest.voters.member_and_signer(member_of(submission))
    versions = versions_of(manifest, submission)
    if max(versions) > LAST_VERSION:
        return "malformed"
    if not all(roll.is_possible(signer, version) for version in versions):
        return "not-on-roll"
    if any(version > roll.version(signer, issuer) for issuer, version in enumerate(versions)):
        return "early"
    head, words, tail = cut(submission)
    shown, chained = (words[:-32], chain_to_link(words)) if p else (words, chain(words))
    signatures_at = -64 * len(versions)
    message = tagged("parmix v3 submission signature", manifest.round + head + chained + tail[:signatures_at])
    for issuer, signature in enumerate(pieces(tail[signatures_at:], 64)):
        if not signatures.is_valid(roll.key(signer, issuer, versions[issuer]), message, signature):
            return "bad-signature"
    failure = encryption_failure(manifest.round, key, member, shown, chained, tail[:64])
    return failure and f"bad-{failure}"


class Change(NamedTuple):
    member: int
    issuer: int
    version: int
    action: str
    key: bytes | None
    pseudonym: bytes | None = None
    earlier: int = 0
    to: int | None = None  # the slot that a move adds
    request: bytes | None = None  # only a register's change has one


def read_change(manifest, entry):
    """Decodes an authentic change."""
    reader = Reader(entry)
    require(is_change(entry), "it is not a change")
    is_stamped = reader.u8() == 5
    request = reader.take(4 + 16)[4:] if is_stamped else None  # a round ignores the stage
    member, issuer, version = reader.u32(), reader.u8(), reader.u8()
    action = reader.choice(["issue", "revoke", "mark without a stub", "mark", "add", "move", "return"])
    is_return = action == "return"
    action = "add" if is_return else action
    key = reader.take(32) if action in ("issue", "add", "move") else None
    pseudonym, earlier = (reader.take(16), reader.u32()) if action in ("add", "move") else (None, 0)
    to = reader.u32() if action == "move" else None
    if is_return:
        reader.u32()  # the person's last slot, which a round ignores
    if action == "mark":
        reader.take(24 + 4)  # the desk and the stub, which are not checked
    signature = reader.take(64)
    reader.finish()
    if manifest.version >= 4:
        is_addition = version == 0 and member >= manifest.members
        known = ["add" if is_addition else "issue", "revoke", "move"] if is_stamped else ["mark"]
    else:
        known = [] if is_stamped else ["issue", "revoke", "mark without a stub"]
    require(action in known, "this version of the protocol has no such change")
    require(to is None or to >= manifest.members, "it moves a member to a slot of the roll")
    require(issuer < len(manifest.issuers), f"there is no issuer {issuer}")
    tag, scope = ("parmix v4 change", manifest.line) if is_stamped else ("parmix v3 change", manifest.round)
    message = tagged(tag, scope + entry[1:-64])
    require(signatures.is_valid(manifest.issuers[issuer], message, signature), "the issuer's signature is false")
    return Change(member, issuer, version, "issue" if action == "add" else action, key, pseudonym, earlier, to, request)


def read_inherited_mark(entry: bytes) -> tuple[int, int]:
    """The slot and the issuer of a mark from an earlier round (5.3). Its stub is not checked."""
    require(len(entry) == 1 + 4 + 1 + 24 + 4, "it is malformed")
    return int.from_bytes(entry[1:5], "little"), entry[5]


def read_opening(entry: bytes) -> int:
    """The stage that an opening begins (5.4)."""
    require(len(entry) == 5, "it is malformed")
    return int.from_bytes(entry[1:], "little")


def read_close(manifest: Manifest, entry: bytes) -> int:
    """The time of an authentic `Close` (5.5)."""
    require(len(entry) == 106 and entry[1] == 8, "it is malformed")
    require(manifest.register is not None and manifest.chair, "the round has no chair")
    _check_act(manifest, entry, "chair", manifest.chair[0])
    return int.from_bytes(entry[34:42], "little")


def read_withdrawal(manifest: Manifest, entry: bytes) -> tuple[int | None, int, int]:
    """The constituency, question and option of an authentic `WithdrawCandidate` (5.4)."""
    require(len(entry) in (105, 107) and entry[34] == (len(entry) == 107), "it is malformed")
    require("withdrawals" in manifest.fields, "the round allows no withdrawal")
    _check_act(manifest, entry, "organiser", manifest.fields["withdrawals"])
    reader = Reader(entry, 35)
    return reader.u16() if entry[34] else None, reader.u32(), reader.u16()


def _check_act(manifest: Manifest, entry: bytes, author: str, key: str) -> None:
    message = tagged("parmix v4 act", bytes.fromhex(manifest.fields["register"]) + entry[:-64])
    require(signatures.is_valid(bytes.fromhex(key), message, entry[-64:]), f"the {author}'s signature is false")
    require(entry[2:34] == manifest.round, "it is of another round")


def receipted(manifest, receipt):
    """The entry of a valid receipt."""
    reader = Reader(receipt)
    entry = reader.bytes()
    check_inclusion(manifest.committee, entry, receipt[reader.at :])
    return entry


def check_signed(manifest, tag, server, body, signature, signers=None):
    require(server < (signers or manifest.servers), f"there is no server {server}")
    message = tagged(tag, manifest.round + u16(server) + body)
    valid = signatures.is_valid(manifest.committee.keys[server], message, signature)
    require(valid, f"the signature of server {server} is false")


class Task(NamedTuple):
    kind: str
    batch: int
    step: int | None = None

    def as_json(self):
        return {field: value for field, value in self._asdict().items() if value is not None}

    def __str__(self):
        return f"the {self.kind} of batch {self.batch}" + ("" if self.step is None else f" at step {self.step}")


class BlobName(NamedTuple):
    digest: bytes
    length: int


@dataclass(frozen=True)
class Offer:
    task: Task
    input_name: bytes
    blobs: list
    claim: bytes
    endorsement: bytes
    encoding: bytes

    @property
    def digest(self):
        return tagged("parmix v3 offer", self.encoding)

    def check_signed_by(self, manifest, author, signature):
        """The signature must be that of the statement `Offer`."""
        check_signed(manifest, "parmix v3 statement", author, b"\x03" + self.encoding, signature)


def _task(reader):
    kind = reader.choice(["shuffle", "share", "output"])
    return Task(kind, reader.u32(), reader.u16() if kind == "shuffle" else None)


def _blob_name(reader):
    return BlobName(reader.digest(), reader.u64())


def _offer(reader):
    start = reader.at
    task, input_name = _task(reader), reader.digest()
    blobs = reader.list(lambda: _blob_name(reader))
    claim, endorsement = reader.bytes(), reader.bytes()
    return Offer(task, input_name, blobs, claim, endorsement, reader.data[start : reader.at])


def _signature(reader):
    return reader.take(64)


def _consents(reader):
    return reader.list(lambda: (reader.u16(), _signature(reader)))


class RemixConsent(NamedTuple):
    server: int
    batch: int
    blob: BlobName
    time: int
    signature: bytes

    def check(self, manifest):
        body = u32(self.batch) + self.blob.digest + u64(self.blob.length) + u64(self.time)
        check_signed(manifest, "parmix v3 remix", self.server, body, self.signature)


def _remix_consents(reader):
    def consent():
        return RemixConsent(reader.u16(), reader.u32(), _blob_name(reader), reader.u64(), _signature(reader))

    return reader.list(consent)


_STATEMENTS = [
    ("Deal", [Reader.u16, Reader.bytes]),
    ("Key", [Reader.bytes]),
    ("Coin", [Reader.bytes]),
    ("Offer", [_offer]),
    ("Vouch", [_task, Reader.u16, Reader.digest, Reader.bytes]),
    ("Accuse", [_task, Reader.u16, Reader.digest]),
    ("Abort", [Reader.text]),
    ("Confirm", [Reader.digest]),
    ("Extend", [Reader.u64, _consents]),
    ("Expose", [Reader.u16, _offer, _signature, _offer, _signature]),
    ("Remix", [_remix_consents]),
    ("Archived", [Reader.u64]),
    ("EarlyCoin", [Reader.bytes]),
    ("Speed", [Reader.u64, Reader.u32]),
    ("Pledge", [lambda reader: Task("shuffle", reader.u32(), reader.u16()), Reader.digest]),
    ("Handover", [lambda reader: Task("shuffle", reader.u32(), reader.u16()), Reader.u16]),
]


class Statement(NamedTuple):
    server: int
    kind: str
    fields: list


def read_statement(manifest, entry):
    """Decodes an authentic statement."""
    reader = Reader(entry)
    require(reader.u8() == 1, "it is not a submission, a change or a statement")
    server = reader.u16()
    kind, readers = reader.choice(_STATEMENTS)
    fields = [read(reader) for read in readers]
    signature = reader.take(64)
    reader.finish()
    signers = manifest.archivists if kind == "Archived" else manifest.servers
    check_signed(manifest, "parmix v3 statement", server, entry[3:-64], signature, signers)
    return Statement(server, kind, fields)
