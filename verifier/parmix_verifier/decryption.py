"""Decryption shares (1.12), claims and endorsements (1.13)."""

from math import factorial

from .encoding import pieces, u16, u32
from .errors import require
from .group import columns, combine, mul, sub
from .hashing import Stream, Transcript, digest
from .keygen import interpolate
from .logarithms import check_equality, exponentiation


def share_scale(keys, server):
    """`Δ_s`."""
    return factorial(server) * factorial(len(keys.verification) - 1 - server) if keys.version >= 5 else 1


def check_share(keys, batch, ciphertexts, server, share):
    w = keys.width
    C = columns(ciphertexts, w + 1)
    n = len(C[0])
    require(len(share) == 32 * w * n + 96 * w, "the share has the wrong length")
    values, proof = share[: 32 * w * n], share[32 * w * n :]
    transcript = Transcript(
        "parmix v3 decryption share", keys.context + u32(batch) + digest(ciphertexts) + u16(server) + digest(values)
    )
    e = transcript.draw(b"e").weights(n)
    B = [mul(share_scale(keys, server), combine(e, column)) for column in columns(values, w)]
    check_equality(transcript, combine(e, C[0]), keys.decryption_keys(server), B, proof)


def claim_of(keys, batch, ciphertexts, plaintexts):
    w = keys.width
    C = columns(ciphertexts, w + 1)
    n = len(C[0])
    require(len(plaintexts) == 32 * w * n, "the plaintexts have the wrong length")
    m = columns(plaintexts, w)
    statement = keys.context + u32(batch) + digest(ciphertexts) + digest(plaintexts)
    e = Stream("parmix v3 claim", statement + b"e").weights(n)
    return combine(e, C[0]) + b"".join(combine(e, map(sub, C[j + 1], m[j])) for j in range(w))


def endorsed(keys, batch, claim, server, endorsement):
    """The values of a valid endorsement."""
    transcript = Transcript("parmix v3 endorsement", keys.context + digest(claim) + u32(batch) + u16(server))
    return exponentiation(transcript, claim[:32], keys.decryption_keys(server), endorsement)


def holds(claim, values):
    """`values` gives the endorsed values of each of T + 1 servers."""
    return all(
        interpolate({server: D[j] for server, D in values.items()}) == B_j
        for j, B_j in enumerate(pieces(claim[32:], 32))
    )
