"""Permutations (1.10), and how inputs are laid out in batches (3.8)."""

from array import array
from collections.abc import Sequence
from math import isqrt
from typing import Any

from .hashing import Stream, tagged


def permutation(seed: bytes, n: int) -> Sequence[int]:
    words, a = Stream("parmix v3 permutation", seed).words(), array("L", range(n))
    for i in range(n - 1, 0, -1):
        limit = 2**32 - 2**32 % (i + 1)
        x = next(words)
        while x >= limit:
            x = next(words)
        j = x % (i + 1)
        a[i], a[j] = a[j], a[i]
    return a


def want(manifest: Any, rows: int, unit: int) -> int:
    multiple: int = -(-rows // (unit * manifest.batch_rows)) if manifest.batch_rows else 1
    return min(512, unit * max(1, multiple))


class Layout:
    def __init__(self, inputs: int, assumed_known: int, min_cell: int, most_batches: int) -> None:
        self.inputs, self.assumed_known = inputs, assumed_known
        self.batches = max(1, min(most_batches, isqrt(max(0, inputs - assumed_known) // min_cell)))

    def size(self, i):
        return self.start(i + 1) - self.start(i)

    def start(self, i):
        return i * (self.inputs // self.batches) + min(i, self.inputs % self.batches)

    def dealt(self, i, j):
        first = self.start(i) + (j - self.start(i)) % self.batches
        return len(range(first, self.start(i + 1), self.batches))

    def assignment(self, coin, tag):
        """For each batch, the numbers of its inputs among the track's."""
        order = permutation(tagged("parmix v3 assignment", coin + tag), self.inputs)
        return [order[self.start(i) : self.start(i + 1)] for i in range(self.batches)]
