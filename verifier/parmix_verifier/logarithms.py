"""Proofs about logarithms (1.6), and a member's encryption (1.7)."""

from .encoding import u32
from .errors import refusal, require
from .group import IDENTITY, G, add, is_point, mul, points, scalars
from .hashing import Transcript, digest


def check_proof(transcript, bases, images, proof):
    """`images[j][b]` is claimed to be secret `j` times `bases[b]`."""
    flat = [image for of_secret in images for image in of_secret]
    require(len(proof) == 32 * (len(flat) + len(images)), "the proof has the wrong length")
    k, s = points(proof[: 32 * len(flat)]), scalars(proof[32 * len(flat) :])
    transcript.append(*bases, *flat, *k)
    c = transcript.draw(b"c").scalar()
    for j, of_secret in enumerate(images):
        for b, base in enumerate(bases):
            require(mul(s[j], base) == add(k[j * len(bases) + b], mul(c, of_secret[b])), "the proof is false")


def check_knowledge(transcript, images, proof):
    check_proof(transcript, [G], [[image] for image in images], proof)


def check_equality(transcript, base, keys, values, proof):
    check_proof(transcript, [G, base], list(zip(keys, values, strict=True)), proof)


def exponentiation(transcript, base, keys, data):
    """The values of a valid exponentiation."""
    require(len(data) == 128 * len(keys), "it has the wrong length")
    values = points(data[: 32 * len(keys)])
    check_equality(transcript, base, keys, values, data[32 * len(keys) :])
    return values


def encryption_failure(round_id, key, member, shown, chained, proof):
    """The check of 1.7 that fails, or None. `chained` is the ciphertext's chain, and `shown` its points at hand."""
    c_0 = shown[:32]
    if c_0 == IDENTITY or not is_point(proof[:32]) or refusal(points, shown):
        return "point"
    transcript = Transcript("parmix v3 submission", round_id + digest(key) + u32(member) + chained)
    return "proof" if refusal(check_knowledge, transcript, [c_0], proof) else None
