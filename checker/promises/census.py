"""Who belongs where, who voted, and which constituencies must be pooled (docs/spec.md, 3.4 and 3.8)."""

from bisect import bisect_right
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import accumulate
from typing import Any

BY_PROXY = 2**31


def electors_of(settings: dict[str, Any]) -> set[int] | None:
    """The slots of a manifest's or a workload's own electorate, if it has one (spec-rule-books.md, 6.3)."""
    if "electors" not in settings:
        return None
    ends = list(accumulate(map(int, settings["electors"]["slots"].split())))
    return {slot for first, end in zip(ends[::2], ends[1::2], strict=True) for slot in range(first, end)}


@dataclass
class Constituency:
    number: int
    slots: range
    late_slots: range
    min_inputs: int
    assumed_known: int
    questions: list
    inputs: int = 0
    late_inputs: int = 0
    by_proxy: int = 0

    @property
    def count(self):
        """Late slots do not count, since an issuer can fill them. Nor do the ballots that a holder knows."""
        return self.inputs - self.late_inputs - self.by_proxy

    @property
    def is_short(self):
        return self.count < self.min_inputs

    @property
    def crowd(self):
        return max(0, self.count - self.assumed_known)

    @property
    def need(self):
        return self.min_inputs - self.assumed_known


def hides_its_members(constituencies):
    return sum(one.crowd for one in constituencies) >= max((one.need for one in constituencies), default=0)


class Census:
    def __init__(self, manifest: dict[str, Any], inputs: Iterable[Any]) -> None:
        # A round that lists no constituencies is one.
        whole = manifest | {"late_members": manifest["issuing"]["late_members"]}
        self.is_listed, self.all = "constituencies" in manifest["form"], []
        first, first_late = 0, manifest["members"]
        for number, it in enumerate(manifest["form"].get("constituencies", [whole])):
            slots, late = range(first, first + it["members"]), range(first_late, first_late + it["late_members"])
            limits = it["min_inputs"], it["assumed_known"]
            self.all.append(Constituency(number, slots, late, *limits, it.get("questions", [])))
            first, first_late = slots.stop, late.stop
        self._ends = [one.slots.stop for one in self.all] + [one.late_slots.stop for one in self.all]
        for entry in inputs:
            home = self.all[self.home(entry.member)]
            home.inputs += 1
            home.by_proxy += entry.is_by_proxy
            home.late_inputs += entry.member in home.late_slots and not entry.is_by_proxy
        self._min_inputs = manifest["min_inputs"]
        self.blocs = manifest["form"].get("weighting", {}).get("blocs", [])

    def home(self, member):
        """The number of this slot's constituency."""
        return bisect_right(self._ends, member) % len(self.all)

    def of_bloc(self, bloc: dict[str, Any]) -> list[Constituency]:
        return [self.all[number] for number in bloc["constituencies"]]

    def alike(self) -> list[list[Constituency]]:
        """The constituencies that may share a common track: all of them, or each bloc that has an input."""
        blocs = [own for own in map(self.of_bloc, self.blocs) if any(one.inputs for one in own)]
        return blocs if self.blocs else [self.all]

    def pool(self, among=None):
        """The short constituencies and as many of the largest others as they need. It may still be too small."""
        pool = [one for one in among or self.all if one.is_short]
        others = sorted((one for one in among or self.all if not one.is_short), key=lambda one: (-one.count, one.number))
        floor = 0
        if any(one.inputs for one in pool):
            floor = 2 * sum(one.inputs for one in self.all) // 5 + max(one.need for one in pool)
        while others and not (hides_its_members(pool) and sum(one.count for one in pool) >= floor):
            pool.append(others.pop(0))
        return sorted(pool, key=lambda one: one.number)

    @property
    def has_too_few(self):
        is_exposed = any(map(self._is_short, self.blocs)) if self.blocs else not hides_its_members(self.pool())
        return is_exposed or sum(one.count for one in self.all) < self._min_inputs

    def _is_short(self, bloc: dict[str, Any]) -> bool:
        own = self.of_bloc(bloc)
        return not bloc.get("open") and own in self.alike() and sum(one.count for one in own) < bloc["min_inputs"]
