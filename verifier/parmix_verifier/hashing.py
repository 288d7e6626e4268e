"""BLAKE3, transcripts and chains (Conventions, 1.2, 1.5)."""

from blake3 import blake3

from .encoding import integer, pieces
from .group import ORDER, from_hash


def digest(data):
    return blake3(data).digest()


def tagged(tag: str, data: bytes) -> bytes:
    return blake3(data, derive_key_context=tag).digest()


def chain(words, link=bytes(32)):
    """Of concatenated 32-byte words (1.5)."""
    for word in reversed(pieces(words, 32)):
        link = digest(word + link)
    return link


def chain_to_link(words):
    """The same, where the last word is the link (2.3)."""
    return chain(words[:-32], words[-32:])


class Stream:
    """`xof(tag, data)`, and the ways to read it (1.1)."""

    def __init__(self, tag, data):
        self.hasher = blake3(data, derive_key_context=tag)

    def read(self, size, start=0):
        return self.hasher.digest(size, seek=start)

    def scalars(self, count):
        return [integer(piece) % ORDER for piece in pieces(self.read(64 * count), 64)]

    def scalar(self):
        return self.scalars(1)[0]

    def weights(self, count):
        return [integer(piece) for piece in pieces(self.read(16 * count), 16)]

    def point(self):
        return from_hash(self.read(64))

    def words(self):
        """Consecutive `u32`s, without end."""
        start, size = 0, 1024
        while True:
            yield from map(integer, pieces(self.read(size, start), 4))
            start += size


class Transcript:
    def __init__(self, tag, data):
        self.tag, self.t = tag, data

    def append(self, *fields):
        self.t += b"".join(fields)

    def draw(self, letter):
        self.append(letter)
        return Stream(self.tag, self.t)

    def private(self, secret):
        return Transcript("parmix v3 private", tagged(self.tag, self.t) + secret)
