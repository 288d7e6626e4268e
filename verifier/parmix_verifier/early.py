"""The early seal, and the real seal's decision on its work (3.19)."""

from dataclasses import dataclass
from itertools import accumulate, islice
from typing import Any

from .hashing import tagged
from .layout import Layout, permutation, want


@dataclass(frozen=True)
class Plan:
    inputs: int
    held_back: int
    early_batches: int
    batches: int


def _crowd(manifest: Any, batches: int) -> int:
    return int(manifest.min_cell * (batches + min(manifest.min_cell, 60)))


def _fit(manifest: Any, rows: int, most: int) -> int | None:
    batches = min(most, want(manifest, rows, manifest.batches))
    return batches if batches >= want(manifest, rows, 1) else None


def plan_of(manifest: Any, E: int, assumed: int) -> Plan | None:
    room = min(3 * E // 2, manifest.members + manifest.late_members)
    B = Layout(E, assumed, manifest.min_cell, want(manifest, room, manifest.batches)).batches
    if B == 1 or manifest.one_batch_rows >= E:
        return None
    h, hidden = _crowd(manifest, B), E - max(assumed, 2 * E // 5)
    H = max(-(-E // 16), -(-4 * h * E // hidden))
    early_batches = _fit(manifest, E - H, (E - H) * hidden // (2 * h * E)) if H < E else None
    return Plan(E, H, early_batches, B) if early_batches else None


def late_batches(manifest: Any, plan: Plan, N: int, assumed: int) -> int | None:
    """None if the early work is dropped."""
    E, H, h, K = plan.inputs, plan.held_back, _crowd(manifest, plan.batches), max(assumed, 2 * N // 5)
    if plan.early_batches * h * E > (E - H) * (E - K) or plan.batches < want(manifest, N, 1):
        return None
    return _fit(manifest, N - E + H, (H * min(E, N - K) + E * max(0, N - E - K)) // (h * E))


def _even(rows: int, batches: range) -> dict[int, int]:
    return {batch: rows // len(batches) + (i < rows % len(batches)) for i, batch in enumerate(batches)}


class Split:
    """Phase one of a track with early work. Until the real coin it has no late batches."""

    def __init__(self, plan: Plan, coin: bytes, early: range, late: range = range(0), inputs: int = 0) -> None:
        self.plan, self.coin, self.early, self.late, self.inputs = plan, coin, early, late, inputs
        self.early_rows = plan.inputs - plan.held_back
        self.sizes = _even(self.early_rows, early) | _even(inputs - self.early_rows, late)
        self.ends = dict(zip(self.sizes, accumulate(self.sizes.values()), strict=True))

    def parts(self, batch: int) -> list[int]:
        B, start = self.plan.batches, self.ends[batch] - self.sizes[batch]
        return [len(range(start + (j - start) % B, self.ends[batch], B)) for j in range(B)]

    def assignment(self, coin: bytes, tag: bytes) -> list[list[int]]:
        order = list(permutation(tagged("parmix v4 early assignment", self.coin + tag), self.plan.inputs))
        waiting = [*order[self.early_rows :], *range(self.plan.inputs, self.inputs)]
        late = [waiting[i] for i in permutation(tagged("parmix v3 assignment", coin + tag), len(waiting))]
        rows = iter(order[: self.early_rows] + late)
        return [list(islice(rows, size)) for size in self.sizes.values()]
