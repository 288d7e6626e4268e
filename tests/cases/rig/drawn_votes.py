"""A vote drawn from a seed, out of all that a rule book can combine, and a count of it that shares nothing with parmix."""

import csv
import random
from dataclasses import dataclass, field
from fractions import Fraction
from pathlib import Path

CLASSES = ["Savers", "Borrowers", "Staff"]
OPTIONS = ["For", "Against", "Abstain"]
SHARES = {"Savers": Fraction(1, 2), "Borrowers": Fraction(3, 10), "Staff": Fraction(1, 5)}
THRESHOLDS = {"more than half": (Fraction(1, 2), False), "at least 2/3": (Fraction(2, 3), True), "at least half": (Fraction(1, 2), True)}
EACH_CLASS = 8


@dataclass(frozen=True)
class Clause:
    """One majority of a motion. `place` is a class, "each constituency", or nothing."""

    threshold: str
    base: str
    place: str = ""
    by_head: bool = False

    def __str__(self) -> str:
        return f"{self.threshold} of the {self.base}" + (f" in {self.place}" if self.place else "") + " by head" * self.by_head


@dataclass
class Vote:
    """Members are named by their ids. `homes` is the roll in force when the vote is proposed."""

    issuers: int
    held_by: str
    weights: dict[str, int]
    has_shares: bool
    clauses: list[Clause]
    first_homes: dict[str, str]
    moved: dict[str, str] = field(default_factory=dict)
    revoked: list[str] = field(default_factory=list)
    homes: dict[str, str] = field(default_factory=dict)
    electorate: list[str] | None = None
    holders: dict[str, str] = field(default_factory=dict)
    on_paper: list[str] = field(default_factory=list)
    in_the_room: list[str] = field(default_factory=list)
    # "corrected" or "aborted": an earlier round for the whole roll, in which `on_paper` and one outsider were marked.
    earlier: str = ""
    answers: dict[str, str] = field(default_factory=dict)

    @property
    def rule(self) -> str:
        return " and ".join(map(str, self.clauses))

    @property
    def electors(self) -> list[str]:
        return self.electorate or list(self.homes)

    @property
    def is_counted_in_groups(self) -> bool:
        return self.has_shares or any(weight > 1 for weight in self.weights.values()) or any(clause.place for clause in self.clauses)


def draw(seed: int) -> Vote:
    dice = random.Random(seed)
    first_homes = {str(1 + number): CLASSES[number // EACH_CLASS] for number in range(EACH_CLASS * len(CLASSES))}
    is_plain = dice.random() < 0.45
    weights = {name: 1 if is_plain else dice.choice([1, 2, 7]) for name in CLASSES}
    has_shares = not is_plain and dice.random() < 0.4
    clauses = [_draw_clause(dice, is_plain, max(weights.values()) > 1) for _ in range(dice.choice([1, 1, 2]))]
    vote = Vote(dice.choice([1, 2]), dice.choice(["time", "chair", "series"]), weights, has_shares, clauses, first_homes)

    # The first four of each class always vote online and in person, so that every group has its crowd.
    spare = [id for id in first_homes if (int(id) - 1) % EACH_CLASS >= 4]
    dice.shuffle(spare)
    for id in [spare.pop() for _ in range(dice.randrange(3))]:
        vote.moved[id] = dice.choice([name for name in CLASSES if name != first_homes[id]])
    vote.revoked = [spare.pop() for _ in range(dice.randrange(2))]
    vote.homes = {id: vote.moved.get(id, home) for id, home in first_homes.items() if id not in vote.revoked}
    if dice.random() < 0.6:
        outsiders = [spare.pop() for _ in range(2)]
        vote.electorate = [id for id in vote.homes if id not in outsiders]
    vote.holders = {spare.pop(): "1" for _ in range(dice.randrange(3))}
    # Paper in a vote that is counted in groups is drawn too, though seldom, since it must be refused.
    if vote.held_by != "series" and dice.random() < (0.1 if vote.is_counted_in_groups else 0.8):
        vote.on_paper = [spare.pop() for _ in range(2)]
    if not vote.is_counted_in_groups and dice.random() < 0.8:
        vote.in_the_room = [spare.pop() for _ in range(2)]
    if vote.held_by != "series":
        # A chair cannot close a rerun in its first four minutes.
        vote.earlier = dice.choice(["", "corrected", "aborted" if vote.held_by == "time" else "corrected"])
    absent = spare[:1]
    vote.answers = {id: dice.choices(OPTIONS, [11, 8, 1])[0] for id in vote.electors if id not in absent}
    return vote


def _draw_clause(dice: random.Random, is_plain: bool, has_weights: bool) -> Clause:
    place = "" if is_plain else dice.choice(["", "", "each constituency", *CLASSES])
    return Clause(dice.choice(list(THRESHOLDS)), dice.choice(["votes", "ballots", "roll"]), place, has_weights and dice.random() < 0.2)


@dataclass
class Group:
    """Members whose ballots count alike."""

    names: list[str]
    weight: int
    entitled: int
    votes: dict[str, int]


def groups_of(vote: Vote) -> list[Group]:
    """By what each member did."""
    groups = {name: Group([name], vote.weights[name], 0, dict.fromkeys(OPTIONS, 0)) for name in CLASSES}
    for id in vote.electors:
        groups[vote.homes[id]].entitled += 1
        if id in vote.answers:
            groups[vote.homes[id]].votes[vote.answers[id]] += 1
    return list(groups.values())


def groups_in_csv(path: Path, entitled: int) -> list[Group]:
    """By `counts.csv` alone, but that a vote without groups leaves the number of those `entitled` to its report."""
    with path.open(encoding="utf-8-sig") as file:
        rows = [row for row in csv.DictReader(file) if row["option"]]
    if "weight" not in rows[0]:
        return [Group(CLASSES, 1, entitled, {row["text"]: int(row.get("total", row["count"])) for row in rows if row["scope"] == "all"})]
    groups: dict[str, Group] = {}
    for row in (row for row in rows if row["scope"] == "region"):
        names = row["constituencies"]
        groups.setdefault(names, Group(names.split(" + "), int(row["weight"]), int(row["entitled"]), {})).votes[row["text"]] = int(row["count"])
    return list(groups.values())


def outcome(vote: Vote, groups: list[Group]) -> str:
    def part(clause: Clause, place: str) -> Fraction:
        in_favour = base = 0
        for group in (group for group in groups if not place or place in group.names):
            weight = 1 if clause.by_head else group.weight
            bases = {"votes": group.votes["For"] + group.votes["Against"], "ballots": sum(group.votes.values()), "roll": group.entitled}
            in_favour, base = in_favour + weight * group.votes["For"], base + weight * bases[clause.base]
        return Fraction(in_favour, base or 1)

    def holds(clause: Clause, place: str) -> bool:
        is_by_shares = vote.has_shares and not place and not clause.by_head
        got = sum(share * part(clause, name) for name, share in SHARES.items()) if is_by_shares else part(clause, place)
        threshold, may_equal = THRESHOLDS[clause.threshold]
        return got > threshold or (may_equal and got == threshold)

    places = {clause: CLASSES if clause.place == "each constituency" else [clause.place] for clause in vote.clauses}
    return "Carried" if all(holds(clause, place) for clause in vote.clauses for place in places[clause]) else "Lost"
