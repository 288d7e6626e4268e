"""Groth's argument (1.11), which proves a shuffle from version 5 on."""

from collections.abc import Sequence
from math import isqrt

from .encoding import integer, pieces, u32
from .group import combine, mul, sub, total
from .hashing import Transcript
from .permutation_argument import Fields, PermutationArgument, Point, com, holds

MASK_BITS, RESPONSE_BYTES = 155, 20


def shape(rows: int) -> tuple[int, int]:
    """`m` blocks of `n` rows."""
    m = min(32, max(2, isqrt(rows // 16)))
    return m, -(-rows // m)


def proof_length(width: int, rows: int) -> int:
    m, n = shape(rows)
    return 32 * (4 * n + 5 * m + width + 11 + -(-5 * m * n // 8))


def start_transcript(statement: bytes, rows: int) -> Transcript:
    return Transcript("parmix v5 shuffle", statement + u32(shape(rows)[0]) + u32(MASK_BITS))


class Proof:
    """The fields of its table, and the challenges between them."""

    def __init__(self, transcript: Transcript, w: int, rows: int, data: bytes) -> None:
        m, n = shape(rows)
        fields = Fields(transcript, data)
        self.c_a, self.c_mu, self.E = fields.points(m), fields.points(m), fields.points(w + 1)
        self.e = transcript.draw(b"e").weights(m * n)
        self.sigma = [integer(piece) for piece in pieces(fields.take(RESPONSE_BYTES * m * n), RESPONSE_BYTES)]
        self.filling = fields.take(-RESPONSE_BYTES * m * n % 32)
        [self.zeta] = fields.scalars(1)
        self.permutation = PermutationArgument(fields, m, n)
        fields.reader.finish()

    def challenges(self) -> list[int]:
        return self.permutation.challenges()

    def check(self, Y: Sequence[Point], C: Sequence[Sequence[Point]], C_out: Sequence[Sequence[Point]]) -> None:
        is_in_range = all(2**128 <= sigma < 2**MASK_BITS for sigma in self.sigma)
        holds("R", is_in_range and not any(self.filling), True)

        blocks = pieces(self.sigma, self.permutation.n)
        c_b = [sub(com(block, 0), c_mu) for block, c_mu in zip(blocks, self.c_mu, strict=True)]
        self.permutation.check(self.c_a, c_b, self.e)

        rows = len(C[0])
        for j, E_j in enumerate(self.E):
            right = total([combine(self.e[:rows], C[j]), E_j, mul(self.zeta, Y[j])])
            holds(f"E({j})", combine(self.sigma[:rows], C_out[j]), right)
