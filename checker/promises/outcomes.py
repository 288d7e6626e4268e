"""What each question decided, worked out from the ballots that were cast (docs/spec.md, 4.5)."""

from collections import Counter
from fractions import Fraction
from itertools import zip_longest
from math import ceil, floor

from .checks import check, everywhere
from .outputs import cast_in, common_tally, tally_of
from .tracks import published_tracks, shape


def fraction(share):
    return Fraction(share["numerator"], share["denominator"])


def on_motion(motion, counts, ballots, electorate):
    base = {"votes": counts[0] + counts[1], "ballots": ballots, "roll": electorate}[motion["of"]]
    line = base * fraction(motion["share"])
    needed = floor(line) + 1 if motion["needs"] == "more_than" else max(1, ceil(line))
    return {"finding": "carried" if counts[0] >= needed else "lost", "votes": counts[0], "base": base, "needed": needed}


def on_seats(seats, counts):
    order = sorted(range(len(counts)), key=lambda option: -counts[option])
    best_loser = counts[order[seats]]
    elected = [option for option in order if counts[option] > best_loser]
    is_tied = best_loser > 0 and len(elected) < seats
    tied = [option for option in order if counts[option] == best_loser and is_tied]
    return {"finding": "elected", "elected": elected, "tied": tied}


def declarations(questions, tally, electorate):
    turnout = tally["ballots"] + tally["spoiled"]
    for number, (question, counted) in enumerate(zip(questions, tally["questions"], strict=True)):
        if not (rule := question.get("rule")):
            continue
        decides, least = rule["decides"], rule.get("least_turnout", {"members": 0})
        needed = least["members"] if "members" in least else ceil(electorate * fraction(least["share"]))
        if turnout < needed:
            finding = {"finding": "inquorate", "needed": needed}
        elif "motion" in decides:
            finding = on_motion(decides["motion"], counted["counts"], tally["ballots"], electorate)
        elif shape(question)["ranked"]:
            finding = {"finding": "transferable"}
        else:
            finding = on_seats(decides["seats"], counted["counts"])
        yield {"question": number, "electorate": electorate, "turnout": turnout} | finding


def declared(run):
    everybody = run.record.census.all
    electorate = sum(map(run.electorate, everybody))
    yield from declarations(run.record.manifest["form"]["questions"], common_tally(run), electorate)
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
