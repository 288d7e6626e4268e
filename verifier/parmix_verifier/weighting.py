"""Blocs, colleges, and the majorities that are counted over them (6.1, 6.2)."""

from collections.abc import Iterable, Sequence
from fractions import Fraction
from math import ceil, floor
from typing import Any, NamedTuple

from .errors import require

Json = dict[str, Any]


class Bloc(NamedTuple):
    constituencies: list[int]
    weight: int
    assumed_known: int
    min_inputs: int
    college: int | None = None
    open: bool = False


class Returns(NamedTuple):
    """One question's counts among ballots that count alike."""

    counts: list[int]
    ballots: int
    electorate: int
    weight: int = 1
    college: int | None = None


def share_of(share: Json) -> Fraction:
    require(1 <= share["numerator"] <= share["denominator"] <= 10**6, "a rule's share is out of range")
    return Fraction(share["numerator"], share["denominator"])


class Weighting:
    """A valid `weighting`, for constituencies with so many `slots` each."""

    def __init__(self, weighting: Json, slots: Sequence[int]) -> None:
        self.blocs = [Bloc(**bloc) for bloc in weighting["blocs"]]
        self.colleges: list[Json] = weighting.get("colleges", [])
        lists = [bloc.constituencies for bloc in self.blocs]
        is_ordered = lists == sorted(lists) and all(own and own == sorted(own) for own in lists)
        is_divided = slots and sorted(c for own in lists for c in own) == list(range(len(slots)))
        require(is_ordered and is_divided, "the blocs do not divide the constituencies, in order")
        votes = sum(bloc.weight * slots[c] for bloc in self.blocs for c in bloc.constituencies)
        require(all(bloc.weight for bloc in self.blocs) and votes < 2**32, "a weight is out of range")
        for bloc in self.blocs:
            is_one = len(bloc.constituencies) == 1 and (bloc.assumed_known, bloc.min_inputs) == (0, 1)
            require(is_one if bloc.open else bloc.min_inputs - bloc.assumed_known >= 2, "a bloc's crowd is out of range")
        named = {bloc.college for bloc in self.blocs}
        is_each_used = named - {None} == set(range(len(self.colleges)))
        require(is_each_used and len(self.colleges) <= 64, "the blocs do not name exactly the colleges")
        self.shares = [share_of(college["share"]) for college in self.colleges if "share" in college]
        if self.shares:
            is_whole = len(self.shares) == len(self.colleges) and sum(self.shares) == 1 and None not in named
            require(is_whole, "the shares do not make a whole")
        self.has_weights = any(bloc.weight != 1 for bloc in self.blocs)


def check_rules(rules: Iterable[Any], weighting: Weighting | None) -> None:
    for rule in rules:
        for motion in rule.motions:
            require(weighting or not motion.keys() & {"college", "by_head"}, "a majority needs a weighting")
            require(not weighting or motion.get("college", -1) < len(weighting.colleges), "a majority names no college")
        if weighting and rule.seats:
            can_count = not weighting.shares and not (rule.is_ranked and weighting.has_weights)
            require(can_count, "an election cannot be counted with this weighting")


def _votes_and_base(motion: Json, all_returns: Iterable[Returns], college: int | None) -> tuple[int, int]:
    votes = base = 0
    for counts, ballots, electorate, weight, own in all_returns:
        if college in (None, own):
            each = 1 if "by_head" in motion else weight
            votes += each * counts[0]
            base += each * {"votes": counts[0] + counts[1], "ballots": ballots, "roll": electorate}[motion["of"]]
    return votes, base


def majority(motion: Json, returns: Sequence[Returns], shares: Sequence[Fraction]) -> dict[str, int]:
    is_strict = motion["needs"] == "more_than"
    if shares and not motion.keys() & {"college", "by_head"}:
        each = [(share, *_votes_and_base(motion, returns, college)) for college, share in enumerate(shares)]
        cast = sum(share for share, _, base in each if base)
        part = sum(share * votes / base for share, votes, base in each if base) / cast if cast else Fraction(0)
        base = 10**6 * motion["share"]["denominator"]
        votes = ceil(part * base) if is_strict else floor(part * base)
    else:
        votes, base = _votes_and_base(motion, returns, motion.get("college"))
    exactly = base * share_of(motion["share"])
    return {"votes": votes, "base": base, "needed": floor(exactly) + 1 if is_strict else max(1, ceil(exactly))}
