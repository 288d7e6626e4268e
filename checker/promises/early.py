"""The batches of phase one that an early seal calls for (docs/spec.md, 3.19)."""

from fractions import Fraction
from math import ceil, isqrt
from typing import Any, NamedTuple

from .census import Census


class Early(NamedTuple):
    """Of each track that is mixed early. If the work is dropped, it has no late batches."""

    early_sizes: list[int]
    late_sizes: list[int]
    batches: int


def even(rows: int, batches: int) -> list[int]:
    return [rows // batches + (batch < rows % batches) for batch in range(batches)]


def wanted(manifest: dict[str, Any], rows: int, unit: int) -> int:
    return min(512, unit * ceil(Fraction(rows, unit * manifest.get("batch_rows", rows))))


def inputs_and_known(manifest: dict[str, Any], census: Any, group: list[Any]) -> tuple[int, int]:
    inputs, by_proxy = sum(one.inputs for one in group), sum(one.by_proxy for one in group)
    known = sum(min(one.assumed_known, one.inputs - one.by_proxy) for one in group)
    whole = (min(it["assumed_known"], inputs - by_proxy) for it in census.blocs if census.of_bloc(it) == group)
    known = max([known, *whole, manifest["assumed_known"] if len(group) == len(census.all) else 0])
    return inputs, known + by_proxy


def early_work(record: Any) -> Early:
    manifest, cell = record.manifest, record.manifest["min_cell"]
    if len(record.early_coin_times) <= manifest["tolerate"]:
        return Early([], [], 0)
    seal_ms = manifest["times"]["early_seal_ms"]
    then = Census(manifest, (entry for entry in record.inputs if entry.time_ms < seal_ms))
    early, assumed = inputs_and_known(manifest, then, then.all)
    room = min(3 * early // 2, manifest["members"] + manifest["issuing"]["late_members"])
    batches = min(wanted(manifest, room, manifest["batches"]), isqrt((early - assumed) // cell))
    crowd, hidden = cell * (batches + min(cell, 60)), early - max(assumed, 2 * early // 5)

    def sizes(rows: int, hidden: Fraction) -> list[int]:
        count = min(hidden // crowd, wanted(manifest, rows, manifest["batches"]))
        return even(rows, count) if count >= wanted(manifest, rows, 1) else []

    held_back = ceil(early * max(Fraction(1, 16), Fraction(4 * crowd, hidden)))
    share = Fraction(held_back, early)
    early_sizes = sizes(early - held_back, (1 - share) * hidden / 2)
    inputs, assumed = inputs_and_known(manifest, record.census, record.census.all)
    known, late = max(assumed, 2 * inputs // 5), inputs - early
    late_sizes = sizes(late + held_back, share * min(early, inputs - known) + max(0, late - known))
    is_kept = len(early_sizes) * crowd <= (1 - share) * (early - known) and batches >= wanted(manifest, inputs, 1)
    return Early(early_sizes, late_sizes if is_kept else [], batches)
