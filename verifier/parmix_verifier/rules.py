"""A question's rule, and the outcome that it declares (4.5)."""

from math import ceil

from .errors import require
from .seats import Seats
from .weighting import Returns, majority, share_of


class Rule:
    """A valid rule for a question of this kind, with so many options."""

    def __init__(self, rule, kind, options):
        self.is_ranked = kind == "ranked"
        self.motion, self.seats = rule["decides"].get("motion"), rule["decides"].get("seats")
        self.motions = ([self.motion] if self.motion else []) + rule.get("also", [])
        require(len(self.motions) <= (128 if self.motion else 0), "a rule has too many majorities")
        for motion in self.motions:
            require(share_of(motion["share"]) < 1 or motion["needs"] == "at_least", "a motion needs more than all")
        if self.motion:
            require(kind == "one" and options in (2, 3), "a motion is not a choice of one among two or three")
        else:
            require(1 <= self.seats < options, "a rule's `seats` is out of range")
        self.method, self.reserved = rule.get("method"), rule.get("reserved", [])
        require(not self.method or (self.is_ranked and self.seats), "a rule has a method, but is of no ranked election")
        self._check_reserved(options)
        least = rule.get("least_turnout", {})
        require(least.get("members") != 0, "a rule's least turnout is 0")
        self.least_members = least.get("members", 0)
        self.least_share = share_of(least["share"]) if "share" in least else 0

    def _check_reserved(self, options):
        listed = [option for one in self.reserved for option in one["options"]]
        require(len(set(listed) & set(range(options))) == len(listed), "a category's option is repeated, or does not exist")
        require(sum(one["seats"] for one in self.reserved) <= (self.seats or 0), "more seats are reserved than there are")
        for one in self.reserved:
            require(1 <= one["seats"] <= len(one["options"]), "a category's `seats` is out of range")
            require(one["options"] == sorted(one["options"]), "a category's options are out of order")

    def declare(self, number, tally, electorate, withdrawn=(), weighting=None, by_bloc=()):
        """The declaration for question `number` of this tally. A `weighting` comes with each bloc's tally and electorate."""
        counts, turnout = tally["questions"][number]["counts"], tally["ballots"] + tally["spoiled"]
        least = self.least_members or ceil(electorate * self.least_share)
        returns = [Returns(counts, tally["ballots"], electorate)]
        if weighting:
            returns = [
                Returns(own["questions"][number]["counts"], own["ballots"], entitled, bloc.weight, bloc.college)
                for bloc, (own, entitled) in zip(weighting.blocs, by_bloc, strict=True)
            ]
        if turnout < least:
            finding = {"finding": "inquorate", "needed": least}
        elif self.motion:
            finding = self._decide_motion(returns, weighting)
        elif self.is_ranked:
            finding = {"finding": "transferable"}
        elif weighting and weighting.has_weights:
            weighted = [sum(one.weight * one.counts[option] for one in returns) for option in range(len(counts))]
            finding = {"weighted": weighted, **self._fill_seats(weighted, withdrawn)}
        else:
            finding = self._fill_seats(counts, withdrawn)
        if withdrawn:
            finding["withdrawn"] = sorted(withdrawn)
        return {"question": number, "electorate": electorate, "turnout": turnout, **finding}

    def _decide_motion(self, returns, weighting):
        each = [majority(motion, returns, weighting.shares if weighting else []) for motion in self.motions]
        lacking = [one for one in each if one["votes"] < one["needed"]]
        listed = {"majorities": each} if weighting or len(each) > 1 else {}
        return {**listed, "finding": "lost" if lacking else "carried", **(lacking or each)[0]}

    def _fill_seats(self, counts, withdrawn):
        able = {option for option, count in enumerate(counts) if count > 0 and option not in withdrawn}
        seats, elected, tied = Seats(self.seats, self.reserved, able), [], []
        for option in sorted(able, key=lambda option: (-counts[option], option)):
            if seats.adds(option, {other for other in able if counts[other] >= counts[option]}):
                elected.append(option)
            elif seats.adds(option, {other for other in able if counts[other] > counts[option]}):
                tied.append(option)
        return {"finding": "elected", "elected": elected, "tied": tied}
