"""The tracks that the manifest and the seal call for (docs/spec.md, 3.4 and 3.8), and the attempts at them."""

from collections import defaultdict
from itertools import count
from math import inf, isqrt
from typing import NamedTuple

from .early import early_work, even, inputs_and_known, wanted

COMMON = ("ballots", "answers")


class Track(NamedTuple):
    """One attempt at a track."""

    name: str
    constituencies: tuple
    # Its questions and the length of its comment, as a workload writes them.
    settings: dict
    # How many of its inputs an attacker is assumed to know.
    known: int
    # The size of each batch that is decrypted, by the batch's number.
    sizes: dict
    # The same for the batches of phase one. They are others only if early work was kept.
    first_sizes: dict
    # The position of the remix that began it, and the remix that replaced it, if any did.
    since: int = 0
    replaced_by: object = None

    def __str__(self):
        return f"the {self.name} of constituencies {list(self.constituencies)}"

    @property
    def key(self):
        return self.name, self.constituencies

    @property
    def inputs(self):
        return sum(self.sizes.values())

    @property
    def phases(self):
        """Each batch with each phase that it goes through."""
        return [(batch, 0) for batch in self.first_sizes] + [(batch, 1) for batch in self.sizes if len(self.sizes) > 1]

    @property
    def batches(self):
        return self.first_sizes.keys() | self.sizes.keys()

    def is_latest_at(self, position):
        return self.since <= position < (self.replaced_by.position if self.replaced_by else inf)

    def part(self, ballot):
        """What this track's output shows of a member's request. Garbage is spoiled in every track."""
        if ballot["do"] == "garbage":
            return None
        if self.name == "local":
            return tuple(map(tuple, ballot.get("local") or [[]] * len(self.settings["questions"]))), ""
        choices = () if self.name == "comments" else tuple(map(tuple, ballot.get("choices", [])))
        return choices, "" if self.name == "answers" else ballot.get("comment", "")

    def lines(self, run):
        """This track's lines of `output.jsonl`."""
        return run.outputs_by_track.get(self.key, [])

    def entered(self, run):
        """The batch in which each of its inputs entered, as `inputs.jsonl` says, by digest and in the board's order."""
        field = {"comments": "comment_batch", "local": "local_batch"}.get(self.name, "batch")
        own, home = set(self.constituencies), run.record.census.home
        digests = (entry.digest for entry in run.record.inputs if home(entry.member) in own)
        return {digest: run.input_lines.get(digest, {}).get(field) for digest in digests}

    def result(self, run):
        """The part of `result.json` that has its tally and its anonymity."""
        result = run.record.result
        if self.name == "comments":
            return result.get("comments", {})
        if not run.record.census.is_listed:
            return result
        own = (it for it in result.get("by_track", []) if (it["track"], tuple(it["constituencies"])) == self.key)
        return next(own, {})


def shape(question):
    """A manifest's question, as a workload writes it."""
    [(kind, limit)] = {"up_to": {"max": 1}}.items() if question["kind"] == "one" else question["kind"].items()
    return {"options": len(question["options"]), "max": limit["max"], "ranked": kind == "ranked"}


def settings_of(questions, comment_bytes=0):
    return {"questions": list(map(shape, questions)), "comment_bytes": comment_bytes}


def columns(record):
    """Each track's name, its constituencies and its settings, in order."""
    form, census = record.manifest["form"], record.census
    is_apart, groups = form["comments"] == "apart", []
    for alike in census.alike():
        pool = census.pool(alike) if form.get("by_constituency") else alike
        groups += [[one] for one in alike if one not in pool] + [pool] * bool(pool)
    common = settings_of(form["questions"], 0 if is_apart else form["comment_bytes"])
    for group in sorted(groups, key=lambda group: group[0].number):
        yield "answers" if is_apart else "ballots", group, common
    for one in census.all:
        if one.questions and not one.is_short:
            yield "local", [one], settings_of(one.questions)
    if is_apart:
        yield "comments", census.all, settings_of([], form["comment_bytes"])


def first_attempts(record):
    manifest, census, early = record.manifest, record.census, early_work(record)
    everybody = sum(one.inputs for one in census.all)
    planned = [] if census.has_too_few else list(columns(record))
    whole = ("comments",) if manifest["form"].get("by_constituency") or census.blocs else (*COMMON, "comments")
    split, numbers = {name: {} for name, *_ in planned if name in whole}, count()
    for sizes in early.early_sizes, early.late_sizes:
        for first_sizes in split.values():
            first_sizes.update({next(numbers): size for size in sizes})
    for name, group, settings in planned:
        inputs, known = inputs_and_known(manifest, census, group)
        most = wanted(manifest, inputs, -(-manifest["batches"] * inputs // everybody))
        batches = max(1, min(most, isqrt(max(0, inputs - known) // manifest["min_cell"])))
        if inputs <= manifest.get("one_batch_rows", 0):
            batches = 1
        is_split = name in split and early.late_sizes
        sizes = {next(numbers): size for size in even(inputs, early.batches if is_split else batches)}
        first_sizes = split[name] if is_split else sizes
        yield Track(name, tuple(one.number for one in group), settings, known, sizes, first_sizes)


def attempts(run):
    """Every attempt at every track, by track and then in order."""
    found, firsts = [], list(first_attempts(run.record))
    stride = sum(len(attempt.sizes) for attempt in firsts)
    for attempt in firsts:
        for remix in run.record.remixes:
            if remix.consents[0].batch in attempt.batches:
                found.append(attempt._replace(replaced_by=remix))
                sizes = {batch + stride: size for batch, size in attempt.sizes.items()}
                attempt = attempt._replace(sizes=sizes, first_sizes=sizes, since=remix.position)
        found.append(attempt)
    return found


def tracks(run):
    """The latest attempt at each track."""
    return [attempt for attempt in attempts(run) if not attempt.replaced_by]


def published_tracks(run):
    return tracks(run) if run.published else []


def groups(run):
    """The attempts at the questions, and those at the comments if they are apart. Each group is decrypted as one."""
    everything = attempts(run) if run.record else []
    return [it for it in everything if it.name != "comments"], [it for it in everything if it.name == "comments"]


def finishes(run, group, kind):
    """The positions at which every shuffle, or every output, of all the group's latest attempts had been accepted."""
    accepted, each = defaultdict(list), run.record.manifest["tolerate"] + 1
    for offer in run.record.accepted(kind):
        accepted[offer.task.batch].append(offer.accepted_at)
    done = []
    for attempt in group:
        own = [position for batch in attempt.batches for position in accepted[batch]]
        needed = each * len(attempt.phases) if kind == "shuffle" else len(attempt.sizes)
        done.append((attempt, max(own) if len(own) == needed else inf))
    ends = sorted({position for _, position in done} - {inf})
    return [end for end in ends if all(at <= end for attempt, at in done if attempt.is_latest_at(end))]


def mixed_at(run):
    """For each batch, the position at which its whole group had been mixed."""
    found = {}
    for group in filter(None, groups(run)):
        ends = finishes(run, group, "shuffle")
        for attempt in group:
            found |= dict.fromkeys(attempt.sizes, min(filter(attempt.is_latest_at, ends), default=inf))
    return found
