"""A question's rule, and the outcome that it declares (4.5)."""

from fractions import Fraction
from math import ceil, floor

from .errors import require


def _share(share):
    require(1 <= share["numerator"] <= share["denominator"] <= 10**6, "a rule's share is out of range")
    return Fraction(share["numerator"], share["denominator"])


class Rule:
    """A valid rule for a question of this kind, with so many options."""

    def __init__(self, rule, kind, options):
        self.is_ranked = kind == "ranked"
        self.motion, self.seats = rule["decides"].get("motion"), rule["decides"].get("seats")
        if self.motion:
            self.share = _share(self.motion["share"])
            require(kind == "one" and options in (2, 3), "a motion is not a choice of one among two or three")
            require(self.share < 1 or self.motion["needs"] == "at_least", "a motion needs more than all")
        else:
            require(1 <= self.seats < options, "a rule's `seats` is out of range")
        least = rule.get("least_turnout", {})
        require(least.get("members") != 0, "a rule's least turnout is 0")
        self.least_members = least.get("members", 0)
        self.least_share = _share(least["share"]) if "share" in least else 0

    def declare(self, number, tally, electorate):
        """The declaration for question `number` of this tally."""
        counts, turnout = tally["questions"][number]["counts"], tally["ballots"] + tally["spoiled"]
        least = self.least_members or ceil(electorate * self.least_share)
        if turnout < least:
            finding = {"finding": "inquorate", "needed": least}
        elif self.motion:
            bases = {"votes": counts[0] + counts[1], "ballots": tally["ballots"], "roll": electorate}
            finding = self._decide_motion(counts[0], bases[self.motion["of"]])
        elif self.is_ranked:
            finding = {"finding": "transferable"}
        else:
            finding = self._fill_seats(counts)
        return {"question": number, "electorate": electorate, "turnout": turnout, **finding}

    def _decide_motion(self, votes, base):
        exactly = base * self.share
        needed = floor(exactly) + 1 if self.motion["needs"] == "more_than" else max(1, ceil(exactly))
        return {"finding": "carried" if votes >= needed else "lost", "votes": votes, "base": base, "needed": needed}

    def _fill_seats(self, counts):
        order = sorted(range(len(counts)), key=lambda option: (-counts[option], option))
        x = counts[order[self.seats]]
        elected = [option for option in order if counts[option] > x]
        is_tie = x > 0 and len(elected) < self.seats
        tied = [option for option in order if counts[option] == x] if is_tie else []
        return {"finding": "elected", "elected": elected, "tied": tied}
