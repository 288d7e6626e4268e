"""Deals and their proofs (1.8)."""

from dataclasses import dataclass

from .encoding import Reader, pieces, u16
from .errors import require
from .group import ORDER, mul, mul_base, points, scalar_bytes, scalars, sub
from .hashing import Stream, Transcript, digest, tagged
from .layout import permutation

REPETITIONS, UNOPENED = 144, 48


@dataclass(frozen=True)
class Setup:
    round: bytes
    tolerate: int
    width: int
    box_keys: tuple

    @property
    def coefficients(self):
        return (self.width + 1) * (self.tolerate + 1)

    @property
    def boxes(self):
        return len(self.box_keys) * (self.width + 1)

    @property
    def deal_length(self):
        unopened = 1 + self.boxes + self.coefficients
        return 32 * (self.coefficients + 1 + UNOPENED * unopened + REPETITIONS - UNOPENED)

    def prefix(self, dealer):
        """What the specification calls `setup`."""
        return self.round + u16(self.tolerate) + u16(self.width) + digest(b"".join(self.box_keys)) + u16(dealer)

    def commitments(self, dealer, deal):
        """`A[j][k]` of a valid deal."""
        require(len(deal) == self.deal_length, "the deal has the wrong length")
        reader, prefix = Reader(deal), self.prefix(dealer)
        A, challenge, hashes = points(reader.take(32 * self.coefficients)), reader.digest(), []
        for i, place in enumerate(permutation(challenge, REPETITIONS)):
            if place < UNOPENED:
                E, b, R = self._unopened(reader, A)
            else:
                E, b, r = self.opened(prefix, i, reader.take(32))
                R = map(mul_base, r)
            hashes.append(repetition_hash(E, b, R))
        require(challenge == challenge_of(prefix, A, hashes), "the deal's proof is false")
        return pieces(A, self.tolerate + 1)

    def _unopened(self, reader, A):
        [E] = points(reader.take(32))
        b, z = scalars(reader.take(32 * self.boxes)), scalars(reader.take(32 * self.coefficients))
        return E, b, [sub(mul_base(z_jk), A_jk) for z_jk, A_jk in zip(z, A, strict=True)]

    def opened(self, prefix, i, seed):
        """The ephemeral key, the boxes and the masks `r` that repetition `i` has with this seed."""
        p = Transcript("parmix v3 deal masks", prefix + u16(i)).private(seed)
        r = p.draw(b"r").scalars(self.coefficients)
        e = p.draw(b"e").scalar()
        E, masks, b = mul_base(e), pieces(r, self.tolerate + 1), []
        for s, box_key in enumerate(self.box_keys):
            pads = Stream("parmix v3 pad", prefix + u16(s) + E + mul(e, box_key) + b"p").scalars(len(masks))
            for r_j, pad in zip(masks, pads, strict=True):
                b.append((sum((s + 1) ** k * r_jk for k, r_jk in enumerate(r_j)) + pad) % ORDER)
        return E, b, r


def repetition_hash(E, b, R):
    return digest(b"".join([E, *map(scalar_bytes, b), *R]))


def challenge_of(prefix, A, hashes):
    return tagged("parmix v3 deal challenge", b"".join([prefix, *A, *hashes]))
