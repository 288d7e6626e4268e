"""Constituencies, and the slots that each has (3.4)."""

from bisect import bisect_right
from itertools import accumulate, pairwise
from typing import NamedTuple

from .errors import require
from .voters import Voters


class Constituency(NamedTuple):
    members: int
    late_members: int
    assumed_known: int
    min_inputs: int


class Constituencies(list):
    """Those of a valid manifest (rule 7 of 3.2). `whole` is the one that a round has if it lists none."""

    def __init__(self, form, whole):
        listed = [Constituency(*map(one.get, Constituency._fields)) for one in form.get("constituencies", [])]
        super().__init__(listed or [whole])
        self.are_listed, self.are_counted_apart = bool(listed), "by_constituency" in form
        require(self.are_listed or not self.are_counted_apart, "it has `by_constituency` and no constituencies")
        require(len(self) <= 1000, "it has more than 1000 constituencies")
        require(all(one.min_inputs > one.assumed_known for one in self), "a `min_inputs` is not above `assumed_known`")
        members, late = [one.members for one in self], [one.late_members for one in self]
        require(sum(members) == whole.members, "the constituencies' members do not add up")
        require(sum(late) == whole.late_members, "the constituencies' late members do not add up")
        self._ends = list(accumulate(members + late))

    def number_of(self, slot):
        return bisect_right(self._ends, slot) % len(self)

    def electors_among(self, voters: Voters) -> tuple[list[int], list[int]]:
        """How many of each one's slots are electors': on the roll, and late."""
        counts = [voters.below(end) - voters.below(start) for start, end in pairwise([0, *self._ends])]
        return counts[: len(self)], counts[len(self) :]
