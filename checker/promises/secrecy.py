"""What version 2 adds to promise 6: strict secrecy, fresh keys, and comments that are kept apart from answers."""

import json
from collections import Counter, defaultdict
from itertools import combinations
from math import inf, sqrt

from .checks import check
from .outputs import content
from .tracks import attempts, finishes, groups, mixed_at, published_tracks


def confirmed_at(run, mixed):
    """The position of the statement by which enough servers had confirmed one mix, after it was complete."""
    servers = defaultdict(set)
    for confirmation in run.record.confirmations:
        if confirmation.position > mixed:
            servers[confirmation.body].add(confirmation.server)
            if len(servers[confirmation.body]) >= run.confirmers:
                return confirmation.position
    return inf


@check("6")
def strict_secrecy_holds_decryption_back(run):
    if not run.confirmers:
        return
    mixed = mixed_at(run)
    for track in attempts(run) if run.record else []:
        confirmed = confirmed_at(run, mixed[min(track.sizes)])
        for offer in run.record.offers:
            if offer.task.kind != "shuffle" and offer.task.batch in track.sizes and offer.position < confirmed:
                yield f"server {offer.author} decrypted batch {offer.task.batch} before the mix was confirmed"
    # A round that waits has no record, but the nodes' events show whether any began to decrypt.
    gone = {spell.node for spell in run.outages.absences() if spell.start < run.cutoff_ms and spell.end == inf}
    if len(set(range(run.round["servers"])) - gone) < run.confirmers:
        for event in run.events:
            if event["event"] == "started" and event["task"]["kind"] != "shuffle":
                yield f"server {event['node']} began to decrypt, though too few servers were left to confirm"


def box_keys(manifest):
    return {server["box_key"] for server in manifest["servers"]}


@check("6")
def the_round_beside_has_other_secrets(run):
    if run.record and run.other_manifest and box_keys(run.record.manifest) & box_keys(json.loads(run.other_manifest)):
        yield "a server has one box key in both rounds"


def has_comments_apart(run):
    return run.published and run.round.get("comments") == "apart"


@check("2")
def the_answers_come_first(run):
    if not has_comments_apart(run):
        return
    questions, attempts_at_comments = groups(run)
    published = min(finishes(run, questions, "output"), default=inf)
    comments = {batch for attempt in attempts_at_comments for batch in attempt.sizes}
    decrypting = (offer for offer in run.record.offers if offer.task.kind != "shuffle")
    if any(offer.task.batch in comments and offer.position < published for offer in decrypting):
        yield "comments were decrypted before the answers were published"
    answers_s = run.summary.get("close_to_answers_s")
    if answers_s is None or answers_s > run.summary["close_to_result_s"]:
        yield "the answers were not served before the whole result"


def beyond_chance(found, expected):
    """Eight standard deviations or more, so that chance never fails a run."""
    return found > expected + 8 * sqrt(expected) + 8


@check("6")
def an_inputs_batch_in_one_track_says_nothing_of_that_in_another(run):
    tracks = [(track, track.entered(run)) for track in published_tracks(run) if len(track.first_sizes) > 1]
    for (one, ones), (other, others) in combinations(tracks, 2):
        both, twin = ones.keys() & others.keys(), dict(zip(one.first_sizes, other.first_sizes))
        alike = sum(ones[digest] in twin and others[digest] == twin[ones[digest]] for digest in both)
        expected = len(both) / max(len(one.first_sizes), len(other.first_sizes))
        if one.first_sizes != one.sizes or other.first_sizes != other.sizes:
            # A late input is in a late batch of both tracks, and that is all that they may have in common.
            seal_ms = run.record.manifest["times"]["early_seal_ms"]
            late, expected = {entry.digest for entry in run.record.inputs if entry.time_ms >= seal_ms}, 0
            for side in filter(None, (both - late, both & late)):
                theirs = Counter(others[digest] for digest in side)
                expected += sum(theirs[twin.get(ones[digest])] for digest in side) / len(side)
        if beyond_chance(alike, expected):
            yield f"{alike} of {len(both)} inputs entered {one} and {other} in the same batch"


@check("6")
def a_comments_place_says_nothing_of_its_answers(run):
    if not has_comments_apart(run):
        return
    answers, *_, comments = published_tracks(run)
    # The attacker knows who wrote some comments, and guesses the answers that came out in the same row.
    ballots = (request for number in answers.constituencies for request in run.cast.get(number, []))
    known = {request["comment"]: content(request)[0] for request in ballots if request.get("known")}
    rows = [(content(line) or [None])[0] for line in answers.lines(run)]
    guesses = zip(rows, (line.get("comment") for line in comments.lines(run)))
    right = sum(comment in known and known[comment] == choices for choices, comment in guesses)
    popularity = Counter(rows)
    if beyond_chance(right, sum(popularity[choices] for choices in known.values()) / comments.inputs):
        yield f"{right} of {len(known)} known comments came out in the same row as their answers"
