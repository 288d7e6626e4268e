"""The entries of members, issuers and servers in a hand-made round."""

from parmix_verifier.deal import REPETITIONS
from parmix_verifier.encoding import u16, u32, u64
from parmix_verifier.group import G, mul
from parmix_verifier.hashing import Stream, Transcript, digest, tagged
from parmix_verifier.manifest import Manifest

from . import making
from .forge import ISSUER_SEEDS, MEMBER_KEY, MEMBER_SEED, manifest_text, server_signature, sized
from .making import encrypt, exponentiate, sign, signed_message

# Each of these deals the polynomial 1 + x for every key, so every key's logarithm is their number.
DEALERS = range(3)
SECRET = len(DEALERS)


def key_share(server):
    return SECRET * (server + 2)


def deal_part(server, data=b"", number=0):
    return server, b"\x00" + u16(number) + sized(data)


def shuffle_task(batch, step):
    return b"\x00" + u32(batch) + u16(step)


def share_task(batch):
    return b"\x01" + u32(batch)


def output_task(batch):
    return b"\x02" + u32(batch)


class Offer:
    """`lengths` are what it says of its blobs, if that is not the truth."""

    def __init__(self, author, task, input_name, blobs, claim=b"", endorsement=b"", lengths=None):
        self.author, self.task, self.blobs, self.claim = author, task, blobs, claim
        named = zip(blobs, lengths or map(len, blobs), strict=True)
        names = b"".join(digest(blob) + u64(length) for blob, length in named)
        self.encoding = task + input_name + u32(len(blobs)) + names + sized(claim) + sized(endorsement)
        self.digest = tagged("parmix v3 offer", self.encoding)

    def stated(self):
        return self.author, b"\x03" + self.encoding

    def vouch(self, server, endorsement=b""):
        return server, b"\x04" + self.task + u16(self.author) + self.digest + sized(endorsement)

    def accuse(self, server):
        return server, b"\x05" + self.task + u16(self.author) + self.digest


class Parties:
    """The arguments are those of `manifest_text`."""

    def __init__(self, *arguments, **changes):
        self.text = manifest_text(*arguments, **changes)
        self.manifest = Manifest(self.text.encode())
        self.round, self.encryption = self.manifest.round, mul(SECRET, G) * self.manifest.form.width
        self.context = self.round + digest(self.encryption)

    def deal(self, server, coefficient=1):
        setup, seeds = self.manifest.setup, [bytes(32)] * REPETITIONS
        return deal_part(server, making.deal(setup, server, [coefficient] * setup.coefficients, seeds))

    def key(self, server):
        return server, b"\x01" + sized(self.encryption)

    def opening(self):
        """The block after which members can vote."""
        return 30, [*map(self.deal, DEALERS), self.key(0)]

    def submission(self, member, plaintext=None, versions=(0,), false_proof=False):
        encryption = encrypt(self.round, self.encryption, member, bytes(32), plaintext or bytes(30))
        if false_proof:
            encryption = encryption[:-32] + bytes(32)
        return self.signed(member, encryption, versions)

    def signed(self, member, encryption, versions):
        unsigned = bytes([2 * versions[0]]) + u32(member) + encryption + bytes(versions[1:])
        signature = sign(MEMBER_SEED, signed_message(self.round, unsigned, len(versions)))[1]
        return unsigned + signature * len(versions)

    def change(self, member, version, issuer=0, action=None):
        if action is None:
            is_addition = version == 0 and member >= self.manifest.members
            action = b"\x04" + MEMBER_KEY + u32(member) * 4 + u32(0) if is_addition else b"\x00" + MEMBER_KEY
        body = u32(member) + bytes([issuer, version]) + action
        if action[:1] in (b"\x02", b"\x03"):
            return b"\x03" + body + sign(ISSUER_SEEDS[issuer], tagged("parmix v3 change", self.round + body))[1]
        body = u32(0) + digest(body)[:16] + body
        return b"\x05" + body + sign(ISSUER_SEEDS[issuer], tagged("parmix v4 change", self.manifest.line + body))[1]

    def revocation(self, member, version, issuer=0):
        return self.change(member, version, issuer, b"\x01")

    def mark(self, member, version, issuer=0):
        return self.change(member, version, issuer, b"\x03" + b"hall".ljust(24, b"\0") + u32(member))

    def extend(self, server, cutoff, signers):
        consents = [u16(s) + server_signature(self.round, "parmix v3 extension", s, u64(cutoff)) for s in signers]
        return server, b"\x08" + u64(cutoff) + u32(len(consents)) + b"".join(consents)

    def remix_consent(self, server, batch, blob, time=0, length=None):
        body = u32(batch) + digest(blob) + u64(len(blob) if length is None else length) + u64(time)
        return u16(server) + body + server_signature(self.round, "parmix v3 remix", server, body)

    def remix(self, server, consents):
        return server, b"\x0a" + u32(len(consents)) + b"".join(consents)

    def expose(self, server, *offers):
        signed = [one.encoding + server_signature(self.round, "parmix v3 statement", *one.stated()) for one in offers]
        return server, b"\x09" + u16(offers[0].author) + b"".join(signed)

    def _coin_base(self, seal):
        return Stream("parmix v3 coin base", self.context + seal + b"S").point()

    def coin_share(self, server, seal):
        transcript = Transcript("parmix v3 coin share", self.context + seal + u16(server))
        return server, b"\x02" + sized(exponentiate(transcript, self._coin_base(seal), [key_share(server)]))

    def coin(self, seal):
        return tagged("parmix v3 coin", self.context + seal + mul(SECRET, self._coin_base(seal)))
