"""Points and scalars (1.1, 1.4, 1.5). A point is its 32 bytes, and a scalar is an `int`.

Encodings are canonical, so two points are equal exactly when their bytes are.
"""

from ctypes import create_string_buffer

from .encoding import integer, pieces
from .errors import require
from .sodium import sodium

ORDER = 2**252 + 27742317777372353535851937790883648493
IDENTITY = bytes(32)
G = bytes.fromhex("e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76")

NOT_A_POINT = "a point does not decode"


def is_point(data):
    # libsodium ignores the top bit, which would give every point a second encoding.
    return len(data) == 32 and data[31] < 128 and sodium.crypto_core_ristretto255_is_valid_point(data) == 1


def points(data):
    decoded = pieces(data, 32)
    require(all(map(is_point, decoded)), NOT_A_POINT)
    return decoded


class Column:
    """Point `j` of every row, left in place because batches are large."""

    def __init__(self, data, width, j):
        self.data, self.offsets = data, range(32 * j, len(data), 32 * width)

    def __len__(self):
        return len(self.offsets)

    def __iter__(self):
        return (self.data[offset : offset + 32] for offset in self.offsets)


def columns(data, width):
    """The points of rows of `width` points each, by column."""
    decoded = [Column(data, width, j) for j in range(width)]
    require(all(is_point(point) for column in decoded for point in column), NOT_A_POINT)
    return decoded


def scalars(data):
    decoded = [integer(piece) for piece in pieces(data, 32)]
    require(all(x < ORDER for x in decoded), "a scalar is not below the group's order")
    return decoded


def scalar_bytes(x):
    return (x % ORDER).to_bytes(32, "little")


def from_hash(data):
    out = create_string_buffer(32)
    sodium.crypto_core_ristretto255_from_hash(out, data)
    return out.raw


def add(p, q):
    out = create_string_buffer(32)
    require(sodium.crypto_core_ristretto255_add(out, p, q) == 0, NOT_A_POINT)
    return out.raw


def sub(p, q):
    out = create_string_buffer(32)
    require(sodium.crypto_core_ristretto255_sub(out, p, q) == 0, NOT_A_POINT)
    return out.raw


def mul(x, p):
    out = create_string_buffer(32)
    if sodium.crypto_scalarmult_ristretto255(out, scalar_bytes(x), p) == 0:
        return out.raw
    # libsodium reports a bad point and a product that is the identity in the same way.
    require(is_point(p), NOT_A_POINT)
    return IDENTITY


def mul_base(x):
    """`mul(x, G)`, three times as fast."""
    out = create_string_buffer(32)
    return out.raw if sodium.crypto_scalarmult_ristretto255_base(out, scalar_bytes(x)) == 0 else IDENTITY


def total(terms):
    result = IDENTITY
    for term in terms:
        result = add(result, term)
    return result


def combine(factors, bases):
    """Σ factor·base."""
    return total(mul(x, p) for x, p in zip(factors, bases, strict=True))


def carried(row):
    """The bytes that these concatenated points carry (1.4)."""
    return b"".join(point[1:31] for point in pieces(row, 32))


def is_least(point):
    """Whether no lower counter gives a point that carries the same bytes (1.4)."""
    counter = point[0] // 2 + 128 * point[31]
    return not any(is_point(bytes([2 * (k % 128)]) + point[1:31] + bytes([k // 128])) for k in range(counter))
