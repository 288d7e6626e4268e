"""The honest parties' side of Part 1, as far as the tests need it. None of it keeps a secret."""

from ctypes import c_ulonglong, create_string_buffer
from itertools import product
from math import prod

from parmix_verifier import groth
from parmix_verifier.deal import REPETITIONS, UNOPENED, challenge_of, repetition_hash
from parmix_verifier.encoding import pieces, u32
from parmix_verifier.group import IDENTITY, G, add, combine, is_point, mul, mul_base, scalar_bytes, total
from parmix_verifier.hashing import Stream, chain, digest, tagged
from parmix_verifier.layout import permutation
from parmix_verifier.packing import PAD
from parmix_verifier.permutation_argument import com
from parmix_verifier.shuffle import shape
from parmix_verifier.sodium import sodium


def sign(seed, message):
    key, secret, signature = (create_string_buffer(size) for size in (32, 64, 64))
    sodium.crypto_sign_ed25519_seed_keypair(key, secret, seed)
    sodium.crypto_sign_ed25519_detached(signature, None, message, c_ulonglong(len(message)), secret)
    return key.raw, signature.raw


def as_point(piece):
    return next(filter(is_point, (bytes([2 * (k % 128)]) + piece + bytes([k // 128]) for k in range(16384))))


def encrypt(round_id, key, member, seed, plaintext, edit=lambda ciphertext: ciphertext):
    """*Making it*, in 1.7. The proof is for the ciphertext as `edit` leaves it."""
    start = round_id + digest(key) + u32(member)
    r = Stream("parmix v3 private", tagged("parmix v3 submission", start) + seed + plaintext + b"r").scalar()
    rows = zip(pieces(plaintext, 30), pieces(key, 32), strict=True)
    ciphertext = edit(mul(r, G) + b"".join(add(as_point(piece), mul(r, Y)) for piece, Y in rows))
    t = start + chain(ciphertext) + G + mul(r, G)
    k = Stream("parmix v3 private", tagged("parmix v3 submission", t) + scalar_bytes(r) + b"k").scalar()
    c = Stream("parmix v3 submission", t + mul(k, G) + b"c").scalar()
    return ciphertext + mul(k, G) + scalar_bytes(k + c * r)


def signed_message(round_id, unsigned, issuers):
    """What the signatures of a submission are on (3.5)."""
    end = -63 - issuers
    return tagged("parmix v3 submission signature", round_id + unsigned[:5] + chain(unsigned[5:end]) + unsigned[end:])


def pack(plaintexts):
    """As 3.8 says it."""
    kept = [next(m[:k] for k in range(33) if m[k:] == PAD[k:]) for m in pieces(plaintexts, 32)]
    return b"".join(bytes([len(m)]) + m for m in kept)


def prove(transcript, bases, secrets):
    """A proof about logarithms (1.6), with every nonce 1."""
    commitments = bases * len(secrets)
    transcript.append(*bases, *(mul(x, base) for x in secrets for base in bases), *commitments)
    c = transcript.draw(b"c").scalar()
    return b"".join(commitments + [scalar_bytes(1 + c * x) for x in secrets])


def exponentiate(transcript, base, secrets):
    return b"".join(mul(x, base) for x in secrets) + prove(transcript, [G, base], secrets)


def deal(setup, dealer, coefficients, seeds):
    """*Making it*, in 1.8."""
    prefix, A = setup.prefix(dealer), [mul_base(a) for a in coefficients]
    repetitions = [setup.opened(prefix, i, seed) for i, seed in enumerate(seeds)]
    challenge = challenge_of(prefix, A, [repetition_hash(E, b, map(mul_base, r)) for E, b, r in repetitions])
    fields = [*A, challenge]
    for place, seed, (E, b, r) in zip(permutation(challenge, REPETITIONS), seeds, repetitions, strict=True):
        z = map(sum, zip(r, coefficients, strict=True))
        fields += [E, *map(scalar_bytes, [*b, *z])] if place < UNOPENED else [seed]
    return b"".join(fields)


def proof_of_no_change(transcript, width, batch, version):
    """A valid proof (1.11) for the shuffle that leaves every row as it is, with no blinding."""
    rows = [pieces(row, 32) for row in pieces(batch, 32 * (width + 1))]
    m, n = groth.shape(len(rows)) if version >= 5 else shape(len(rows))
    C = pieces(rows + [[IDENTITY] * (width + 1)] * (m * n - len(rows)), n)
    blocks, proof = range(m), []

    def send(words=(), scalars=()):
        proof.append(b"".join([*words, *map(scalar_bytes, scalars)]))
        transcript.append(proof[-1])

    def draw(letter):
        return transcript.draw(letter).scalar()

    def fold(factors, vectors):
        return [sum(x * v[i] for x, v in zip(factors, vectors, strict=True)) for i in range(n)]

    send(com(block, 0) for block in pieces(range(m * n), n))
    mask = 2**128
    if version >= 5:
        send([com([mask] * n, 0)] * m + [mul(mask, total(row[j] for row in rows)) for j in range(width + 1)])
    e = pieces(transcript.draw(b"e").weights(m * n), n)
    if version >= 5:
        responses = b"".join((e_i + mask).to_bytes(20, "little") for block in e for e_i in block)
        send([responses, bytes(-len(responses) % 32)], [0])
    else:
        send(com(block, 0) for block in e)
    y, z = draw(b"y"), draw(b"z")
    v = [[y * (k * n + i) + e[k][i] - z for i in range(n)] for k in blocks]
    p = [[prod(block[i] for block in v[: k + 1]) for i in range(n)] for k in blocks]
    send(com(block, 0) for block in p[1:])
    x, t = draw(b"x"), draw(b"t")

    L = [*v[1:], [-1] * n]
    R = [fold([x ** (k + 1)], [p[k]]) for k in range(m - 1)] + [fold([x**k for k in range(1, m)], p[1:])]
    h = [0] * (2 * m + 1)
    for k, q in product(blocks, blocks):
        h[k + 1 + m - q] += sum(L[k][i] * R[q][i] * t ** (i + 1) for i in range(n))
    send([IDENTITY, IDENTITY, *(com([h_k], 0) for k, h_k in enumerate(h) if k != m + 1)])
    u = draw(b"u")
    send(scalars=[*fold([u ** (k + 1) for k in blocks], L), 0, *fold([u ** (m - k) for k in blocks], R), 0, 0])

    send([IDENTITY] * 3)
    u = draw(b"u")
    send(scalars=[*fold([u], p[-1:]), 0, *(u * prod(p[-1][: i + 1]) for i in range(n)), 0])
    if version >= 5:
        return b"".join(proof)

    def diagonal(d, j):
        return total(combine(e[d - m + k], [row[j] for row in C[k]]) for k in blocks if d - m + k in blocks)

    send([IDENTITY] * (2 * m) + [diagonal(d, j) for d in range(2 * m) if d != m for j in range(width + 1)])
    u = draw(b"u")
    send(scalars=fold([u ** (k + 1) for k in blocks], e) + [0] * (width + 3))
    return b"".join(proof)
