"""What each question decided, worked out from the ballots that were cast (docs/spec.md, 4.5 and 6.2)."""

from collections import Counter
from fractions import Fraction
from itertools import zip_longest
from math import ceil, floor
from typing import Any, NamedTuple

from .checks import check, everywhere
from .outputs import cast_in, common_tally, tally_of
from .tracks import COMMON, published_tracks, settings_of, shape


class Returns(NamedTuple):
    """Ballots that count alike."""

    tally: dict[str, Any]
    electorate: int
    weight: int = 1
    college: int | None = None


def fraction(share):
    return Fraction(share["numerator"], share["denominator"])


def votes_and_base(motion: dict[str, Any], number: int, returns: list[Returns]) -> tuple[int, int]:
    votes = base = 0
    for tally, electorate, weight, college in returns:
        if motion.get("college", college) == college:
            counts, each = tally["questions"][number]["counts"], 1 if motion.get("by_head") else weight
            votes += each * counts[0]
            base += each * {"votes": counts[0] + counts[1], "ballots": tally["ballots"], "roll": electorate}[motion["of"]]
    return votes, base


def majority(motion: dict[str, Any], number: int, returns: list[Returns], shares: list[Fraction]) -> dict[str, int]:
    votes, base = votes_and_base(motion, number, returns)
    if shares and not motion.keys() & {"college", "by_head"}:
        each = [(share, *votes_and_base(motion | {"college": at}, number, returns)) for at, share in enumerate(shares)]
        cast, base = sum(share for share, _, whole in each if whole), 10**6 * motion["share"]["denominator"]
        exact = sum(share * Fraction(part, whole) / cast for share, part, whole in each if whole)
        votes = (ceil if motion["needs"] == "more_than" else floor)(exact * base)
    line = base * fraction(motion["share"])
    return {"votes": votes, "base": base, "needed": floor(line) + 1 if motion["needs"] == "more_than" else max(1, ceil(line))}


def on_motion(majorities: list[dict[str, int]], is_weighted: bool) -> dict[str, Any]:
    lacking = [it for it in majorities if it["votes"] < it["needed"]]
    finding = {"finding": "lost" if lacking else "carried"} | (lacking + majorities)[0]
    return finding | ({"majorities": majorities} if is_weighted or len(majorities) > 1 else {})


def on_seats(seats, counts):
    order = sorted(range(len(counts)), key=lambda option: -counts[option])
    best_loser = counts[order[seats]]
    elected = [option for option in order if counts[option] > best_loser]
    is_tied = best_loser > 0 and len(elected) < seats
    tied = [option for option in order if counts[option] == best_loser and is_tied]
    return {"finding": "elected", "elected": elected, "tied": tied}


def declarations(questions, tally, electorate, blocs=(), shares=()):
    returns = blocs or [Returns(tally, electorate)]
    turnout = tally["ballots"] + tally["spoiled"]
    for number, (question, counted) in enumerate(zip(questions, tally["questions"], strict=True)):
        if not (rule := question.get("rule")):
            continue
        decides, least = rule["decides"], rule.get("least_turnout", {"members": 0})
        needed = least["members"] if "members" in least else ceil(electorate * fraction(least["share"]))
        if turnout < needed:
            finding = {"finding": "inquorate", "needed": needed}
        elif "motion" in decides:
            motions = [decides["motion"], *rule.get("also", [])]
            finding = on_motion([majority(motion, number, returns, shares) for motion in motions], bool(blocs))
        elif shape(question)["ranked"]:
            finding = {"finding": "transferable"}
        elif any(bloc.weight != 1 for bloc in blocs):
            options = range(len(counted["counts"]))
            weighted = [sum(it.weight * it.tally["questions"][number]["counts"][option] for it in blocs) for option in options]
            finding = on_seats(decides["seats"], weighted) | {"weighted": weighted}
        else:
            finding = on_seats(decides["seats"], counted["counts"])
        yield {"question": number, "electorate": electorate, "turnout": turnout} | finding


def returns_of(run: Any, bloc: dict[str, Any]) -> Returns:
    own = (it for it in published_tracks(run) if it.name in COMMON and it.constituencies[0] in bloc["constituencies"])
    ballots = sum((cast_in(run, track) for track in own), Counter())
    tally = tally_of(settings_of(run.record.manifest["form"]["questions"]), ballots)
    return Returns(tally, sum(map(run.electorate, run.record.census.of_bloc(bloc))), bloc["weight"], bloc.get("college"))


def declared(run):
    everybody = run.record.census.all
    electorate = sum(map(run.electorate, everybody))
    form, blocs = run.record.manifest["form"], [returns_of(run, bloc) for bloc in run.record.census.blocs]
    shares = [fraction(it["share"]) for it in form.get("weighting", {}).get("colleges", []) if "share" in it]
    yield from declarations(form["questions"], common_tally(run), electorate, blocs, shares)
    for track in published_tracks(run):
        if track.name == "local":
            one, tally = everybody[track.constituencies[0]], tally_of(track.settings, cast_in(run, track))
            for declaration in declarations(one.questions, tally, run.electorate(one)):
                yield declaration | {"constituency": one.number}


def facts(run):
    if said := run.record and run.record.result.get("declarations"):
        yield f"declared: {dict(Counter('tied' if it.get('tied') else it['finding'] for it in said))}"


@everywhere("O")
def the_declared_outcomes_follow_from_the_ballots_and_the_rules(run):
    said = run.record.result.get("declarations", []) if run.record else []
    for found, wanted in zip_longest(said, declared(run) if run.published else []):
        if found != wanted:
            yield f"the result declares {found}, not {wanted}"


@check("R")
def the_rules_are_the_workloads(run):
    def rules(form):
        forms = [form, *form.get("constituencies", [])]
        return [(at, it["rule"]) for at, one in enumerate(forms) for it in one.get("questions", []) if "rule" in it]

    if run.record and rules(run.record.manifest["form"]) != rules(run.round.get("wording", {})):
        yield "the manifest has other rules than the workload"
