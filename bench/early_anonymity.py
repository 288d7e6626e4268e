#!/usr/bin/env python3
"""Prints, as CSV, the bits that the worst sender loses after an early seal, to an attacker who knows and times two fifths of the inputs.

It follows docs/spec.md (3.8, 3.19 and 4.2), and shares no code with the product or the verifiers. For each size it tries every share of
early inputs, every split of the known ones, and full and low turnouts. It fails if kept work ever costs a hundredth of a bit.
"""

import argparse
import random
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from math import isqrt, log2, sqrt
from typing import NamedTuple

LIMIT_BITS = 0.01


def ceil_div(a: int, b: int) -> int:
    return -(-a // b)


@dataclass(frozen=True)
class Manifest:
    """What `parmix propose` chooses for so many slots, with rows of `width` points."""

    slots: int
    width: int
    servers: int
    min_cell: int

    @property
    def batches(self) -> int:
        bytes_per_server = self.slots * 32 * (self.width + 3) // self.servers
        return self.servers * max(1, min(4, bytes_per_server // (16 << 20)))

    def want(self, rows: int, unit: int) -> int:
        batch_rows = (48 << 20) // (32 * (self.width + 3))
        if self.slots > self.servers * batch_rows:
            batch_rows = ceil_div(self.slots, self.servers * ceil_div(self.slots, self.servers * batch_rows))
        return min(512, unit * ceil_div(rows, unit * batch_rows))


class Kept(NamedTuple):
    """The layout of a round that keeps its early work."""

    inputs: int
    early: int
    held_back: int
    early_batches: int
    late_batches: int
    batches: int


def kept(manifest: Manifest, inputs: int, early: int) -> Kept | None:
    """Spec 3.19, with no `assumed_known`."""
    want, unit, cell = manifest.want, manifest.batches, manifest.min_cell
    batches = min(want(min(3 * early // 2, manifest.slots), unit), isqrt(early // cell))
    crowd, unknown = cell * (batches + min(cell, 60)), early - 2 * early // 5
    held_back = max(ceil_div(early, 16), ceil_div(4 * crowd * early, unknown))
    rows, known, late = early - held_back, 2 * inputs // 5, inputs - early
    if batches <= 1 or rows <= 0:
        return None
    early_batches = min(want(rows, unit), rows * unknown // (2 * crowd * early))
    cover = held_back * min(early, inputs - known) + early * max(0, late - known)
    late_batches = min(want(late + held_back, unit), cover // (crowd * early))
    fits = early_batches >= want(rows, 1) and late_batches >= want(late + held_back, 1) and batches >= want(inputs, 1)
    has_crowd = early_batches * crowd * early <= rows * (early - known)
    return Kept(inputs, early, held_back, early_batches, late_batches, batches) if fits and has_crowd else None


def even(rows: int, batches: int) -> list[int]:
    return [rows // batches + (batch < rows % batches) for batch in range(batches)]


def scatter(dice: random.Random, marked: int, sizes: list[int]) -> list[int]:
    """How many of `marked` rows a uniform shuffle puts into each part. Only a wide hypergeometric law is taken as normal."""
    counts, left = [], sum(sizes)
    for size in sizes:
        share = marked / max(1, left)
        variance = size * share * (1 - share) * (left - size) / max(1, left - 1)
        if variance > 16 or variance == 0:
            count = min(max(round(dice.gauss(size * share, sqrt(variance))), 0, marked - left + size), size, marked)
        else:
            rare, found = min(marked, left - marked), 0
            for drawn in range(min(size, rare)):
                found += dice.random() * (left - drawn) < max(size, rare) - found
            count = found if rare == marked else size - found
        counts.append(count)
        marked, left = marked - count, left - size
    return counts


def loss(dice: random.Random, layout: Kept, known_early: int, known_late: int) -> float:
    """Plays both coins and the shuffles of phase one once."""
    inputs, early, held_back, early_batches, late_batches, batches = layout
    early_sizes, late_sizes = even(early - held_back, early_batches), even(inputs - early + held_back, late_batches)
    *senders, cover = scatter(dice, early - known_early, [*early_sizes, held_back])
    senders += scatter(dice, cover + inputs - early - known_late, late_sizes)
    cells, start = [], 0
    for size, hidden in zip(early_sizes + late_sizes, senders, strict=True):
        dealt = [len(range(start + (to - start) % batches, start + size, batches)) for to in range(batches)]
        cells.append(scatter(dice, hidden, dealt))
        start += size
    outputs = [sum(column) for column in zip(*cells, strict=True)]
    entropies = (
        sum(cell / hidden * log2(hidden * among / cell) for cell, among in zip(row, outputs, strict=True) if cell)
        for row, hidden in zip(cells, senders, strict=True)
        if hidden
    )
    return log2(sum(senders)) - min(entropies)


def layouts(manifest: Manifest, inputs: int) -> Iterator[Kept]:
    """Those at every tenth of the inputs, and the first with each number of batches, where the crowds are thinnest."""
    seen = set()
    for thousandth in range(1, 1001):
        layout = kept(manifest, inputs, inputs * thousandth // 1000)
        if layout and (layout[3:] not in seen or thousandth % 100 == 0):
            seen.add(layout[3:])
            yield layout


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inputs", type=int, nargs="*", default=[200_000, 2_400_000, 12_000_000])
    parser.add_argument("--known-percent", type=int, default=40)
    parser.add_argument("--servers", type=int, default=9)
    parser.add_argument("--min-cell", type=int, default=100)
    parser.add_argument("--draws", type=int, default=3, help="for each layout and split")
    options = parser.parse_args()
    dice, worst_of_all = random.Random(0), 0.0
    print("inputs,width,turnout_percent,kept_from_percent,known_first_bits,known_last_bits,split_bits,worst_early_percent,early_batches,late_batches,batches")
    for inputs, width, turnout in ((n, w, t) for n in options.inputs for w in (1, 5) for t in (100, 67, 23, 5)):
        known, trials = inputs * options.known_percent // 100, []
        for layout in layouts(Manifest(inputs * 100 // turnout, width, options.servers, options.min_cell), inputs):
            least, most = max(0, known - (inputs - layout.early)), min(known, layout.early)
            for quarter in [0, 1, 2, 3, 4] * options.draws:
                known_early = least + (most - least) * quarter // 4
                trials.append((loss(dice, layout, known_early, known - known_early), quarter, layout))
        if not trials:
            continue
        worst_bits, _, worst = max(trials)
        worst_of_all = max(worst_of_all, worst_bits)
        by_order = (f"{max(bits for bits, quarter, _ in trials if quarter in quarters):.4f}" for quarters in ([4], [0], [1, 2, 3]))
        kept_from = min(layout.early for _, _, layout in trials)
        print(inputs, width, turnout, 100 * kept_from / inputs, *by_order, 100 * worst.early / inputs, *worst[3:], sep=",", flush=True)
    return int(worst_of_all >= LIMIT_BITS)


if __name__ == "__main__":
    sys.exit(main())
