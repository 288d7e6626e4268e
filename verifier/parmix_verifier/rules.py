"""A question's rule, and the outcome that it declares (4.5)."""

from fractions import Fraction
from math import ceil, floor

from .errors import require
from .seats import Seats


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
        self.method, self.reserved = rule.get("method"), rule.get("reserved", [])
        require(not self.method or (self.is_ranked and self.seats), "a rule has a method, but is of no ranked election")
        self._check_reserved(options)
        least = rule.get("least_turnout", {})
        require(least.get("members") != 0, "a rule's least turnout is 0")
        self.least_members = least.get("members", 0)
        self.least_share = _share(least["share"]) if "share" in least else 0

    def _check_reserved(self, options):
        listed = [option for one in self.reserved for option in one["options"]]
        require(len(set(listed) & set(range(options))) == len(listed), "a category's option is repeated, or does not exist")
        require(sum(one["seats"] for one in self.reserved) <= (self.seats or 0), "more seats are reserved than there are")
        for one in self.reserved:
            require(1 <= one["seats"] <= len(one["options"]), "a category's `seats` is out of range")
            require(one["options"] == sorted(one["options"]), "a category's options are out of order")

    def declare(self, number, tally, electorate, withdrawn=()):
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
            finding = self._fill_seats(counts, withdrawn)
        if withdrawn:
            finding["withdrawn"] = sorted(withdrawn)
        return {"question": number, "electorate": electorate, "turnout": turnout, **finding}

    def _decide_motion(self, votes, base):
        exactly = base * self.share
        needed = floor(exactly) + 1 if self.motion["needs"] == "more_than" else max(1, ceil(exactly))
        return {"finding": "carried" if votes >= needed else "lost", "votes": votes, "base": base, "needed": needed}

    def _fill_seats(self, counts, withdrawn):
        able = {option for option, count in enumerate(counts) if count > 0 and option not in withdrawn}
        seats, elected, tied = Seats(self.seats, self.reserved, able), [], []
        for option in sorted(able, key=lambda option: (-counts[option], option)):
            if seats.adds(option, {other for other in able if counts[other] >= counts[option]}):
                elected.append(option)
            elif seats.adds(option, {other for other in able if counts[other] > counts[option]}):
                tied.append(option)
        return {"finding": "elected", "elected": elected, "tied": tied}
