"""What version 2 adds to promise 6: strict secrecy, fresh keys, and comments that are kept apart from answers."""

import json
from collections import Counter, defaultdict
from math import inf, sqrt

from .checks import check
from .outputs import content
from .tracks import attempts, published_tracks


def confirmed_at(run, track):
    """The position of the statement by which enough servers had confirmed one mix of this track."""
    shuffles = [offer.accepted_at for offer in run.record.accepted("shuffle") if offer.task.batch in track.sizes]
    servers = defaultdict(set)
    for confirmation in run.record.confirmations:
        if confirmation.position > max(shuffles, default=inf):
            servers[confirmation.body].add(confirmation.server)
            if len(servers[confirmation.body]) >= run.confirmers:
                return confirmation.position
    return inf


@check("6")
def strict_secrecy_holds_decryption_back(run):
    if not run.confirmers:
        return
    for track in attempts(run) if run.record else []:
        confirmed = confirmed_at(run, track)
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


def both_tracks(run):
    return published_tracks(run) if run.published and run.round.get("comments") == "apart" else None


@check("2")
def the_answers_come_first(run):
    if not both_tracks(run):
        return
    outputs, published = run.record.accepted("output"), inf
    for track in attempts(run):
        accepted = [offer.accepted_at for offer in outputs if offer.task.batch in track.sizes]
        if track.name == "answers" and len(accepted) == len(track.sizes):
            published = min(published, max(accepted))
    comments = {batch for track in attempts(run) if track.name == "comments" for batch in track.sizes}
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
def a_comments_place_says_nothing_of_its_answers(run):
    if not both_tracks(run):
        return
    answers, comments = both_tracks(run)
    batches, apart = len(answers.sizes), min(comments.sizes) - min(answers.sizes)
    alike = sum(comments.batch_of(line) == answers.batch_of(line) + apart for line in run.inputs)
    if beyond_chance(alike, len(run.inputs) / batches):
        yield f"{alike} of {len(run.inputs)} inputs entered both tracks in the same batch"
    # The attacker knows who wrote some comments, and guesses the answers that came out in the same row.
    known = {request["comment"]: content(request)[0] for request in run.ballots.values() if request.get("known")}
    rows = [(content(line) or [None])[0] for line in answers.lines(run.outputs)]
    guesses = zip(rows, (line.get("comment") for line in comments.lines(run.outputs)))
    right = sum(comment in known and known[comment] == choices for choices, comment in guesses)
    popularity = Counter(rows)
    if beyond_chance(right, sum(popularity[choices] for choices in known.values()) / len(rows)):
        yield f"{right} of {len(known)} known comments came out in the same row as their answers"
