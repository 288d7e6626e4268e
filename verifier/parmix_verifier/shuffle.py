"""The proof of a shuffle (1.11). Each equation is checked by itself, as written: nothing is batched."""

from . import groth
from .encoding import u16, u32
from .errors import require
from .group import ORDER, G, add, columns, combine, mul, points, total
from .hashing import Transcript, digest
from .permutation_argument import Fields, PermutationArgument, com, holds, series


def shape(rows, width=1, version=3):
    """`m` blocks of `n` rows, in Bayer and Groth's argument."""
    m = 2 if version >= 4 and width >= 16 else min(8, max(2, rows // 64))
    return m, -(-rows // m)


def proof_length(width, rows, version=3):
    if version >= 5:
        return groth.proof_length(width, rows)
    m, n = shape(rows, width, version)
    return 32 * (5 * n + 9 * m + 2 * m * width + 11)


def start_transcript(keys, batch, step, server, before, after):
    statement = keys.context + u32(batch) + u16(step) + u16(server) + digest(before) + digest(after)
    if keys.version >= 5:
        return groth.start_transcript(statement, len(before) // (32 * (keys.width + 1)))
    return Transcript("parmix v3 shuffle", statement)


def read_proof(keys, batch, step, server, before, after, data):
    w = keys.width
    rows, spare = divmod(len(before), 32 * (w + 1))
    require(rows and not spare and len(after) == len(before), "the input and output are not batches of one size")
    require(len(data) == proof_length(w, rows, keys.version), "the proof has the wrong length")
    transcript = start_transcript(keys, batch, step, server, before, after)
    if keys.version >= 5:
        return groth.Proof(transcript, w, rows, data)
    return BayerGroth(transcript, w, shape(rows, w, keys.version), data)


def check_shuffle(keys, batch, step, server, before, after, data):
    proof = read_proof(keys, batch, step, server, before, after, data)
    proof.check([G, *points(keys.encryption)], columns(before, keys.width + 1), columns(after, keys.width + 1))


class BayerGroth:
    """The proof of versions 3 and 4: the fields of its table, and the challenges between them."""

    def __init__(self, transcript, w, shape, data):
        (m, n), fields = shape, Fields(transcript, data)
        self.c_a = fields.points(m)
        self.e = transcript.draw(b"e").weights(m * n)
        self.c_b = fields.points(m)
        self.permutation = PermutationArgument(fields, m, n)

        [self.c_phi] = fields.points(1)
        self.c_beta = fields.by_k(k for k in range(2 * m) if k != m)
        self.E = {k: fields.points(w + 1) for k in self.c_beta}
        self.u_3 = fields.draw(b"u")
        *self.b, self.r_b = fields.scalars(n + 1)
        *self.beta, self.r_beta, self.tau = fields.scalars(w + 2)
        fields.reader.finish()

    def challenges(self):
        return [*self.permutation.challenges(), self.u_3]

    def check(self, Y, C, C_out):
        self.permutation.check(self.c_a, self.c_b, self.e)
        m, u, rows = self.permutation.m, self.u_3, len(C[0])
        holds("M1", com(self.b, self.r_b), add(self.c_phi, series(u, enumerate(self.c_b, 1))))
        holds("M2", com(self.beta, self.r_beta), series(u, self.c_beta.items()))

        # The padding is identity points, which add nothing to either side.
        powers = [pow(u, m - 1 - k, ORDER) for k in range(m)]
        factors, e = [power * b_i % ORDER for power in powers for b_i in self.b][:rows], self.e[:rows]
        for j, beta_j in enumerate([0, *self.beta]):
            left = total([mul(beta_j, G), mul(self.tau, Y[j]), combine(factors, C_out[j])])
            right = add(mul(u**m, combine(e, C[j])), series(u, ((k, E_k[j]) for k, E_k in self.E.items())))
            holds(f"M3({j})", left, right)
