"""The permutation argument of 1.11, which both proofs of a shuffle contain, and the reading of a proof's fields."""

from collections.abc import Iterable, Sequence
from functools import cache
from typing import Any

from .encoding import Reader, u32
from .errors import require
from .group import IDENTITY, ORDER, add, combine, mul, points, scalars, sub, total
from .hashing import Stream, Transcript

Point = Any  # Its 32 bytes.
H = Stream("parmix v3 blinding generator", b"").point()


@cache
def generator(i: int) -> Point:
    return Stream("parmix v3 generator", u32(i)).point()


def com(values: Sequence[int], blinding: int) -> Point:
    return add(combine(values, map(generator, range(len(values)))), mul(blinding, H))


def series(u: int, terms: Iterable[tuple[int, Point]]) -> Point:
    """Σ u^k·P, for the pairs `(k, P)`."""
    return total(mul(pow(u, k, ORDER), P) for k, P in terms)


def holds(name: str, left: object, right: object) -> None:
    require(left == right, f"equation {name} fails")


class Fields:
    """Reads a proof in order, and appends each field to its transcript."""

    def __init__(self, transcript: Transcript, data: bytes) -> None:
        self.transcript, self.reader = transcript, Reader(data)

    def take(self, length: int) -> bytes:
        field: bytes = self.reader.take(length)
        self.transcript.append(field)
        return field

    def points(self, count: int) -> list[Point]:
        return list(points(self.take(32 * count)))

    def scalars(self, count: int) -> list[int]:
        return list(scalars(self.take(32 * count)))

    def by_k(self, ks: Iterable[int]) -> dict[int, Point]:
        """A list with gaps."""
        return {k: self.points(1)[0] for k in ks}

    def draw(self, letter: bytes) -> int:
        return int(self.transcript.draw(letter).scalar())


class PermutationArgument:
    """Its fields for `m` blocks of `n` rows, and the challenges between them."""

    def __init__(self, fields: Fields, m: int, n: int) -> None:
        self.m, self.n = m, n
        self.y, self.z = fields.draw(b"y"), fields.draw(b"z")
        self.c_p = fields.by_k(range(1, m))
        self.x, self.t = fields.draw(b"x"), fields.draw(b"t")

        self.c_f, self.c_g = fields.points(2)
        self.c_h = fields.by_k(k for k in range(2 * m + 1) if k != m + 1)
        self.u_1 = fields.draw(b"u")
        *self.f, self.r_f = fields.scalars(n + 1)
        *self.g, self.r_g, self.r_h = fields.scalars(n + 2)

        self.c_d, self.c_delta, self.c_Delta = fields.points(3)
        self.u_2 = fields.draw(b"u")
        *self.v, self.r_v = fields.scalars(n + 1)
        *self.p, self.r_p = fields.scalars(n + 1)

    def challenges(self) -> list[int]:
        return [self.y, self.z, self.x, self.t, self.u_1, self.u_2]

    def check(self, c_a: Sequence[Point], c_b: Sequence[Point], e: Sequence[int]) -> None:
        self._check_zero_argument(c_a, c_b)
        self._check_product_argument(e)

    def _check_zero_argument(self, c_a: Sequence[Point], c_b: Sequence[Point]) -> None:
        m, u = self.m, self.u_1
        S = total(map(generator, range(self.n)))
        c_v = [sub(add(mul(self.y, c_a[k]), c_b[k]), mul(self.z, S)) for k in range(m)]
        c_p = {0: c_v[0]} | self.c_p
        L = [*c_v[1:], sub(IDENTITY, S)]
        R = [mul(self.x ** (k + 1), c_p[k]) for k in range(m - 1)] + [series(self.x, self.c_p.items())]

        holds("Z1", com(self.f, self.r_f), add(self.c_f, series(u, enumerate(L, 1))))
        holds("Z2", com(self.g, self.r_g), add(self.c_g, series(u, ((m - k, R[k]) for k in range(m)))))
        product, power = 0, 1
        for f_i, g_i in zip(self.f, self.g, strict=True):
            power = power * self.t % ORDER
            product += f_i * g_i * power
        holds("Z3", com([product], self.r_h), series(u, self.c_h.items()))

    def _check_product_argument(self, e: Sequence[int]) -> None:
        u, p_before = self.u_2, [self.u_2, *self.p]
        holds("P1", com(self.v, self.r_v), add(mul(u, self.c_p[self.m - 1]), self.c_d))
        links = [u * self.p[i] - p_before[i] * self.v[i] for i in range(self.n)]
        holds("P2", com(links, self.r_p), add(mul(u, self.c_Delta), self.c_delta))
        product = u
        for i, e_i in enumerate(e):
            product = product * (self.y * i + e_i - self.z) % ORDER
        holds("P3", self.p[-1], product)
