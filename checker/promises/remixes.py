"""When a track may be mixed again, and what the record must then say (docs/spec.md, 3.17)."""

from collections.abc import Iterator
from typing import Any

from .checks import check
from .mixing import offers
from .tracks import attempts

CONSENTS_WITHIN_MS = 300_000
WAIT_MS, REMIX_MS = 600_000, 30_000


def remixes(run):
    return run.record.remixes if run.record else []


def replaced(run):
    return [attempt for attempt in attempts(run) if attempt.replaced_by] if run.record else []


def is_recorded_by(run, offer, position):
    is_accepted = offer.accepted_at is not None and offer.accepted_at < position
    return is_accepted or len(offer.accusers) > run.tolerate


@check("4")
def a_remix_has_a_majority_for_one_recorded_blob(run):
    for position, consents in remixes(run):
        servers, times = {one.server for one in consents if one.is_signed}, [one.time_ms for one in consents]
        if 2 * len(servers) <= run.round["servers"]:
            yield f"a remix has the consent of servers {sorted(servers)} only"
        if max(times) - min(times) > CONSENTS_WITHIN_MS:
            yield f"the consents to a remix are {max(times) - min(times)} ms apart"
        recorded = (offer for offer in offers(run) if is_recorded_by(run, offer, position))
        blobs = {(offer.task.batch, blob) for offer in recorded for blob in offer.blobs}
        if len(losses := {(one.batch, one.blob) for one in consents}) > 1 or not losses <= blobs:
            yield "a remix is not for one blob of the record"


@check("4")
def no_remix_comes_after_the_key_is_retired(run: Any) -> Iterator[str]:
    since = 0
    for position, _ in remixes(run):
        nodes = {one.server for one in run.record.archived if since < one.position < position}
        if len(nodes) >= run.nodes - run.tolerate:
            yield f"a remix came after nodes {sorted(nodes)} had archived the record"
        since = position


@check("4")
def t_faults_never_bring_about_a_remix(run):
    if (remixes(run) or run.summary.get("remixes")) and not run.outages.may_lose_a_blob:
        yield "a track was mixed again, though no more than T servers ever failed or lied"


@check("D", timed=True)
def one_lost_disk_costs_two_waits_at_most(run):
    """Servers miss some blobs in the mix, and the rest when they copy the record. Tracks must not wait in turn."""
    times = [max(one.time_ms for one in consents) for _, consents in remixes(run)]
    limit_ms = 1.5 * run.round.get("remix_after_ms", WAIT_MS) + REMIX_MS
    if times and run.outages.remix_owed and max(times) - min(times) > limit_ms:
        yield f"{len(times)} remixes for one lost disk were spread over {(max(times) - min(times)) / 1000:.0f} s"


@check("3")
def a_remix_uses_no_slot_again(run):
    if len(replaced(run)) != len(remixes(run)):
        yield "a remix names a batch that is not of a latest attempt"
    for attempt in replaced(run):
        for offer in offers(run):
            if offer.task.batch in attempt.batches and offer.position > attempt.replaced_by.position:
                yield f"server {offer.author} worked on batch {offer.task.batch} after it was replaced"


@check("5")
def the_result_and_the_summary_tell_of_each_remix(run):
    listed = run.record.result.get("remixes", []) if run.record else []
    if run.record and not len(remixes(run)) == len(listed) == run.summary.get("remixes", 0):
        yield f"the board has {len(remixes(run))} remixes, and the result or the summary has another number"
    for attempt, said in zip(sorted(replaced(run), key=lambda one: one.replaced_by.position), listed):
        consents = attempt.replaced_by.consents
        wanted = {"track": attempt.name, "blob": consents[0].blob, "servers": [one.server for one in consents]}
        if run.record.census.is_listed:
            wanted["constituencies"] = list(attempt.constituencies)
        yield from (f"the result has another {name} for a remix" for name in wanted if said.get(name) != wanted[name])
        was_opened = any(offer.task.kind != "shuffle" and offer.task.batch in attempt.sizes for offer in offers(run))
        if was_opened and not said["decrypted"]:
            yield f"an attempt at the {attempt.name} was decrypted, and the anonymity report leaves it out"
