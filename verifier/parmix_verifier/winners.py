"""The winners of a ranked question, by the single transferable vote (4.2)."""

from collections import Counter

from .encoding import u16, u32, u64
from .hashing import tagged
from .rules import Rule
from .seats import Seats

Rankings = list[tuple[list[int], int]]

BILLION, SCOTTISH_ONE = 10**9, 10**5


def draw_lot(round_id: bytes, coin: bytes, question: int, counts: list[int]) -> list[int]:
    """The options, with the one that loses any tie first."""
    tail = b"".join(map(u64, counts))
    return sorted(range(len(counts)), key=lambda option: tagged("parmix v3 lot", round_id + coin + u32(question) + u16(option) + tail))


def winners(rule: Rule, rankings: Rankings, withdrawn: list[int], lot: list[int]) -> list[int]:
    """In the order of their election."""
    count = _Count(Seats(rule.seats, rule.reserved, set(lot) - set(withdrawn)), lot)
    if not any(count.hopeful.intersection(ranking) for ranking, _ in rankings):
        return []
    (_scottish if rule.method == "scottish" else _meek)(count, rankings)
    return count.elected + sorted(count.hopeful)[: count.left()]


class _Count:
    def __init__(self, seats: Seats, lot: list[int]) -> None:
        self.seats, self.lot, self.hopeful = seats, lot, set(seats.able)
        self.elected: list[int] = []

    def left(self) -> int:
        return self.seats.total - len(self.elected)

    def is_contested(self) -> bool:
        return len(self.hopeful) > self.left() > 0

    def elect(self, stages: list[Counter[int]], quota: int) -> None:
        """`stages` ends with the present votes. Those before it break a tie, the latest first."""
        before, new = set(self.elected), set[int]()
        history = {option: [votes[option] for votes in reversed(stages)] for option in self.hopeful}
        for option in sorted(self.hopeful, key=lambda option: (history[option], self.lot.index(option)), reverse=True):
            if stages[-1][option] >= quota and self.seats.adds(option, before | new):
                new.add(option)
            elif any(history[rival] == history[option] and self.seats.adds(option, before | new - {rival}) for rival in new):
                self.hopeful.remove(option)
        self.elected += sorted(new)
        self.hopeful -= new

    def pass_over(self) -> bool:
        seatless = {option for option in self.hopeful if not self.seats.adds(option, set(self.elected))}
        self.hopeful -= seatless
        return bool(seatless)

    def unguarded(self) -> list[int]:
        """In the order of the lot."""
        everyone = self.hopeful.union(self.elected)
        return [option for option in self.lot if option in self.hopeful and not self.seats.adds(option, everyone)]


def _up(dividend: int, divisor: int) -> int:
    return -(-dividend // divisor)


def _meek_votes(count: _Count, rankings: Rankings, keep: dict[int, int]) -> Counter[int]:
    votes, everyone = Counter[int](), count.hopeful.union(count.elected)
    for ranking, ballots in rankings:
        weight = BILLION
        for option in ranking:
            part = _up(weight * keep[option], BILLION) if option in everyone else 0
            votes[option] += part * ballots
            weight -= part
    return votes


def _meek(count: _Count, rankings: Rankings) -> None:
    keep, earlier = dict.fromkeys(count.lot, BILLION), None
    while count.is_contested():
        if count.pass_over():
            continue
        votes = _meek_votes(count, rankings, keep)
        quota = votes.total() // (count.seats.total + 1) + 1
        surplus = max(0, sum(votes[option] - quota for option in count.elected))
        reached = sum(votes[option] >= quota for option in count.hopeful)
        if not reached and surplus >= 1000 and (earlier is None or surplus < earlier):
            earlier = surplus
            for option in count.elected:
                keep[option] = min(BILLION, _up(_up(keep[option] * quota, BILLION) * BILLION, max(1, votes[option])))
            continue
        earlier = None
        if 0 < reached <= count.left():
            count.elect([votes], quota)
        else:
            unguarded = count.unguarded()
            lowest = min(votes[option] for option in unguarded)
            count.hopeful.remove(next(option for option in unguarded if votes[option] <= lowest + surplus))


def _scottish(count: _Count, rankings: Rankings) -> None:
    held: dict[int, list[tuple[list[int], int, int]]] = {option: [] for option in count.hopeful}
    moving = [(ranking, ballots, SCOTTISH_ONE) for ranking, ballots in rankings]
    valid = sum(ballots for ranking, ballots in rankings if count.hopeful.intersection(ranking))
    quota = (valid // (count.seats.total + 1) + 1) * SCOTTISH_ONE
    stages: list[Counter[int]] = []

    def history(option: int) -> list[int]:
        return [votes[option] for votes in reversed(stages)]

    def excluded() -> set[int]:
        """Those whose ballots have yet to move."""
        return held.keys() - count.hopeful.union(count.elected)

    while True:
        for pile in moving:
            if (holder := next((option for option in pile[0] if option in count.hopeful), None)) is not None:
                held[holder].append(pile)
        votes = Counter({option: sum(ballots * value for _, ballots, value in piles) for option, piles in held.items()})
        stages.append(votes)
        if not count.pass_over():
            count.elect(stages, quota)
            if not count.is_contested():
                return
            count.pass_over()
        moving = []
        if not excluded():
            if over := [option for option in reversed(count.lot) if option in count.elected and votes[option] > quota]:
                option = max(over, key=history)
                moving = [(ranking, ballots, value * (votes[option] - quota) // votes[option]) for ranking, ballots, value in held.pop(option)]
            else:
                count.hopeful.remove(min(count.unguarded(), key=history))
        for option in excluded():
            moving += held.pop(option)
