"""The proof of a shuffle (1.11). Each equation is checked by itself, as written: nothing is batched."""

from functools import cache

from .encoding import Reader, u16, u32
from .errors import require
from .group import IDENTITY, ORDER, G, add, columns, combine, mul, points, scalars, sub, total
from .hashing import Stream, Transcript, digest

H = Stream("parmix v3 blinding generator", b"").point()


@cache
def generator(i):
    return Stream("parmix v3 generator", u32(i)).point()


def com(values, blinding):
    return add(combine(values, map(generator, range(len(values)))), mul(blinding, H))


def shape(rows, width=1, version=3):
    """`m` blocks of `n` rows."""
    m = 2 if version >= 4 and width >= 16 else min(8, max(2, rows // 64))
    return m, -(-rows // m)


def proof_length(width, rows, version=3):
    m, n = shape(rows, width, version)
    return 32 * (5 * n + 9 * m + 2 * m * width + 11)


def start_transcript(keys, batch, step, server, before, after):
    statement = u32(batch) + u16(step) + u16(server) + digest(before) + digest(after)
    return Transcript("parmix v3 shuffle", keys.context + statement)


class Proof:
    """The fields of the table in 1.11, and the challenges between them. A list with gaps is a `dict` by `k`."""

    def __init__(self, transcript, w, rows, data, version=3):
        require(len(data) == proof_length(w, rows, version), "the proof has the wrong length")
        m, n = self.m, self.n = shape(rows, w, version)
        reader = Reader(data)

        def read(decode, count):
            field = reader.take(32 * count)
            transcript.append(field)
            return decode(field)

        def by_k(ks):
            return {k: read(points, 1)[0] for k in ks}

        def draw(letter):
            return transcript.draw(letter).scalar()

        self.c_a = read(points, m)
        self.e = transcript.draw(b"e").weights(m * n)
        self.c_b = read(points, m)
        self.y, self.z = draw(b"y"), draw(b"z")
        self.c_p = by_k(range(1, m))
        self.x, self.t = draw(b"x"), draw(b"t")

        self.c_f, self.c_g = read(points, 2)
        self.c_h = by_k(k for k in range(2 * m + 1) if k != m + 1)
        self.u_1 = draw(b"u")
        *self.f, self.r_f = read(scalars, n + 1)
        *self.g, self.r_g, self.r_h = read(scalars, n + 2)

        self.c_d, self.c_delta, self.c_Delta = read(points, 3)
        self.u_2 = draw(b"u")
        *self.v, self.r_v = read(scalars, n + 1)
        *self.p, self.r_p = read(scalars, n + 1)

        [self.c_phi] = read(points, 1)
        self.c_beta = by_k(k for k in range(2 * m) if k != m)
        self.E = {k: read(points, w + 1) for k in self.c_beta}
        self.u_3 = draw(b"u")
        *self.b, self.r_b = read(scalars, n + 1)
        *self.beta, self.r_beta, self.tau = read(scalars, w + 2)
        reader.finish()


def check_shuffle(keys, batch, step, server, before, after, proof):
    w = keys.width
    rows, spare = divmod(len(before), 32 * (w + 1))
    require(rows and not spare and len(after) == len(before), "the input and output are not batches of one size")
    q = Proof(start_transcript(keys, batch, step, server, before, after), w, rows, proof, keys.version)
    C, C_out = columns(before, w + 1), columns(after, w + 1)
    _check_zero_argument(q)
    _check_product_argument(q)
    _check_multi_exponentiation(q, [G, *points(keys.encryption)], C, C_out)


def _series(u, terms):
    """Σ u^k·P, for the pairs `(k, P)`."""
    return total(mul(pow(u, k, ORDER), P) for k, P in terms)


def _holds(name, left, right):
    require(left == right, f"equation {name} fails")


def _check_zero_argument(q):
    m, u = q.m, q.u_1
    S = total(map(generator, range(q.n)))
    c_v = [sub(add(mul(q.y, q.c_a[k]), q.c_b[k]), mul(q.z, S)) for k in range(m)]
    c_p = {0: c_v[0]} | q.c_p
    L = [*c_v[1:], sub(IDENTITY, S)]
    R = [mul(q.x ** (k + 1), c_p[k]) for k in range(m - 1)] + [_series(q.x, q.c_p.items())]

    _holds("Z1", com(q.f, q.r_f), add(q.c_f, _series(u, enumerate(L, 1))))
    _holds("Z2", com(q.g, q.r_g), add(q.c_g, _series(u, ((m - k, R[k]) for k in range(m)))))
    product, power = 0, 1
    for f_i, g_i in zip(q.f, q.g, strict=True):
        power = power * q.t % ORDER
        product += f_i * g_i * power
    _holds("Z3", com([product], q.r_h), _series(u, q.c_h.items()))


def _check_product_argument(q):
    u, p_before = q.u_2, [q.u_2, *q.p]
    _holds("P1", com(q.v, q.r_v), add(mul(u, q.c_p[q.m - 1]), q.c_d))
    links = [u * q.p[i] - p_before[i] * q.v[i] for i in range(q.n)]
    _holds("P2", com(links, q.r_p), add(mul(u, q.c_Delta), q.c_delta))
    product = u
    for i, e_i in enumerate(q.e):
        product = product * (q.y * i + e_i - q.z) % ORDER
    _holds("P3", q.p[-1], product)


def _check_multi_exponentiation(q, Y, C, C_out):
    m, u, rows = q.m, q.u_3, len(C[0])
    _holds("M1", com(q.b, q.r_b), add(q.c_phi, _series(u, enumerate(q.c_b, 1))))
    _holds("M2", com(q.beta, q.r_beta), _series(u, q.c_beta.items()))

    # The padding is identity points, which add nothing to either side.
    powers = [pow(u, m - 1 - k, ORDER) for k in range(m)]
    factors, e = [power * b_i % ORDER for power in powers for b_i in q.b][:rows], q.e[:rows]
    for j, beta_j in enumerate([0, *q.beta]):
        left = total([mul(beta_j, G), mul(q.tau, Y[j]), combine(factors, C_out[j])])
        right = add(mul(u**m, combine(e, C[j])), _series(u, ((k, E_k[j]) for k, E_k in q.E.items())))
        _holds(f"M3({j})", left, right)
