"""The tracks of a round (docs/spec.md, 3.4 and 3.8), and the attempts at them. With comments together there is one."""

from math import isqrt
from typing import NamedTuple


class Track(NamedTuple):
    """One attempt at a track."""

    name: str
    # The round's settings, with only this track's questions and comment.
    settings: dict
    # The size of each of its batches, by the batch's number.
    sizes: dict
    # The remix that replaced it, if one did.
    replaced_by: object = None

    def part(self, ballot):
        """What this track's output shows of a ballot. Garbage is spoiled in every track."""
        if ballot is None:
            return None
        choices, comment = ballot
        return () if self.name == "comments" else choices, "" if self.name == "answers" else comment

    def lines(self, lines):
        """This track's lines of `output.jsonl`."""
        return [line for line in lines if line.get("track", "ballots") == self.name]

    def batch_of(self, line):
        """The batch in which a line of `inputs.jsonl` entered this track."""
        return line.get("comment_batch" if self.name == "comments" else "batch")

    def result(self, run):
        """The part of `result.json` that has its tally and its anonymity."""
        return run.record.result.get("comments", {}) if self.name == "comments" else run.record.result


def attempts(run):
    """Every attempt at every track, by track and then in order."""
    manifest, inputs = run.record.manifest, len(run.inputs)
    fit = isqrt(max(0, inputs - manifest["assumed_known"]) // manifest["min_cell"])
    batches = max(1, min(manifest["batches"], fit))

    def sizes(first):
        return {first + batch: inputs // batches + (batch < inputs % batches) for batch in range(batches)}

    forms = {"ballots": run.round}
    if run.round.get("comments") == "apart":
        forms = {"answers": run.round | {"comment_bytes": 0}, "comments": run.round | {"questions": []}}
    found = []
    for place, (name, settings) in enumerate(forms.items()):
        first = place * batches
        for remix in run.record.remixes:
            if remix.consents[0].batch in sizes(first):
                found.append(Track(name, settings, sizes(first), remix))
                first += len(forms) * batches
        found.append(Track(name, settings, sizes(first)))
    return found


def tracks(run):
    """The latest attempt at each track."""
    return [attempt for attempt in attempts(run) if not attempt.replaced_by]


def published_tracks(run):
    return tracks(run) if run.published else []
