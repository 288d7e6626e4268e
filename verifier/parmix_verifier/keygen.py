"""The keys that deals give (1.8), and the coin (1.9)."""

from dataclasses import dataclass
from math import prod

from .encoding import u16
from .group import IDENTITY, ORDER, combine, total
from .hashing import Stream, Transcript, digest, tagged
from .logarithms import exponentiation


@dataclass(frozen=True)
class Keys:
    round: bytes
    encryption: bytes  # Y_1 ‖ … ‖ Y_w
    verification: list  # V[s][j]
    version: int = 3  # The manifest's, which the shape of a shuffle's proof depends on.

    @property
    def width(self):
        return len(self.encryption) // 32

    @property
    def context(self):
        """`round ‖ key`, with which transcripts begin."""
        return self.round + digest(self.encryption)

    def decryption_keys(self, server):
        return self.verification[server][:-1]

    def coin_key(self, server):
        return self.verification[server][-1]

    def of_columns(self, columns, version=3):
        """The keys of a track's columns (3.8)."""
        start, end = columns.start, columns.stop
        verification = [V[start:end] + V[-1:] for V in self.verification]
        return Keys(self.round, self.encryption[32 * start : 32 * end], verification, version)


def keys_of(setup, deals):
    """The keys that these deals give, or None. A deal is given by its commitments, `A[j][k]`."""
    summed = [[total(A[j][k] for A in deals) for k in range(setup.tolerate + 1)] for j in range(setup.width + 1)]
    encryption = [a[0] for a in summed[:-1]]
    if IDENTITY in encryption:
        return None
    verification = [[_evaluate(a, server) for a in summed] for server in range(len(setup.box_keys))]
    return Keys(setup.round, b"".join(encryption), verification)


def _evaluate(commitments, server):
    return combine([(server + 1) ** k for k in range(len(commitments))], commitments)


def interpolate(values):
    """`values` gives a point for each of T + 1 servers."""
    lambdas = [prod((q + 1) * pow(q - s, -1, ORDER) for q in values if q != s) for s in values]
    return combine(lambdas, values.values())


def coin_share(keys, seal, server, data):
    """The value of a valid coin share."""
    base = Stream("parmix v3 coin base", keys.context + seal + b"S").point()
    transcript = Transcript("parmix v3 coin share", keys.context + seal + u16(server))
    [value] = exponentiation(transcript, base, [keys.coin_key(server)], data)
    return value


def coin(keys, seal, values):
    return tagged("parmix v3 coin", keys.context + seal + interpolate(values))
