"""Packed plaintexts (3.8)."""

from .encoding import Reader
from .errors import require

PAD = b"\xff" * 31 + b"\x00"


def unpack(blob, count):
    """The `count` points of a blob, concatenated. They need not decode."""
    reader, unpacked = Reader(blob), bytearray()
    for _ in range(count):
        k = reader.u8()
        require(k <= 32, "a packed point is longer than 32 bytes")
        kept = reader.take(k)
        require(k == 0 or kept[-1] != PAD[k - 1], "a packed point keeps some of its padding")
        unpacked += kept + PAD[k:]
    reader.finish()
    return bytes(unpacked)
