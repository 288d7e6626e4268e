"""Nothing is decrypted, and nothing is told, before an embargo ends (docs/spec.md, 3.9 and 3.10).

A block's date is its leader's word. So most of these rules go by the checker's own clock.
"""

from math import inf

from .board import fields, quorum
from .checks import check, everywhere
from .status import statuses
from .tracks import groups

# The longest that a seal may take, and as much again for a first shuffle.
MIX_BEGINS_MS = 30_000


def reveal_ms(run):
    """The end of the embargo, from the opening. None holds if a quorum lies or has its clock ahead."""
    ahead = {spell.node for spell in run.outages.spells if spell.fault.get("by_ms", 0) > 0}
    if not run.round.get("reveal_s") or len(ahead | run.lies.keys()) >= quorum(run.nodes):
        return 0
    return run.first_cutoff_ms + round(1000 * run.round["reveal_s"])


def asked_too_soon(run):
    return [line for line in statuses(run) if line["ms"] < reveal_ms(run)]


def facts(run):
    if reveal_ms(run):
        resting = [line for line in asked_too_soon(run) if line["phase"] == "embargoed"]
        nodes, heights = {line["node"] for line in resting}, {line["height"] for line in resting}
        yield f"{len(nodes)} nodes were asked {len(resting)} times while embargoed, at {len(heights)} heights"


@everywhere("E")
def no_block_dated_before_the_end_has_a_share_or_a_confirmation(run):
    end_ms = run.record.manifest["times"].get("reveal_ms", 0) if run.record else 0
    for offer in run.record.offers if end_ms else []:
        if offer.task.kind != "shuffle" and offer.time_ms < end_ms:
            yield f"server {offer.author} offered a {offer.task.kind} {end_ms - offer.time_ms} ms before the end"
    for confirmation in run.record.confirmations if end_ms else []:
        if confirmation.time_ms < end_ms:
            yield f"server {confirmation.server} confirmed the mix during the embargo"


@check("E")
def no_block_that_ends_it_is_final_too_soon(run):
    for line in asked_too_soon(run) if run.record else []:
        end_ms = run.record.manifest["times"]["open_ms"] + reveal_ms(run)
        if any(fields(header).time_ms >= end_ms for header in run.record.headers[line["height"] - 1 : line["height"]]):
            yield f"node {line['node']} had a block that ends the embargo at {line['ms']} ms"


@check("E")
def no_honest_server_begins_to_decrypt_too_soon(run):
    for event in run.events if reveal_ms(run) else []:
        if event["event"] == "started" and event["task"]["kind"] != "shuffle" and event["node"] not in run.lies:
            if event["ms"] < reveal_ms(run):
                yield f"server {event['node']} began a {event['task']['kind']} at {event['ms']} ms"


@check("E")
def no_node_tells_a_result_too_soon(run):
    """Not even a liar, who has nothing to tell. A round that aborts says so at once."""
    if not run.published:
        return
    for line in run.served:
        if line["answer"] is not None and line["ms"] < reveal_ms(run):
            yield f"node {line['node']} served {line['path']} at {line['ms']} ms"
    for line in run.statuses:
        if line["ms"] < reveal_ms(run) and (line.get("told") or line["phase"] in ("decrypting", "published")):
            yield f"node {line['node']} was {line['phase']} at {line['ms']} ms, and served {line.get('told')}"


@check("E", timed=True)
def the_mix_does_not_wait_for_it(run):
    start, end = run.cutoff_ms, run.cutoff_ms + MIX_BEGINS_MS
    if run.published and end <= reveal_ms(run) and run.outages.tolerable(start, start + MIX_BEGINS_MS // 2):
        if run.record.accepted("shuffle")[0].time_ms >= run.record.manifest["times"]["reveal_ms"]:
            yield "nothing was mixed during the embargo"


@check("E", timed=True)
def comments_are_mixed_while_the_answers_wait(run):
    rested_ms = min((line["ms"] for line in asked_too_soon(run) if line["phase"] == "embargoed"), default=inf)
    if not run.published or rested_ms + MIX_BEGINS_MS // 2 > reveal_ms(run):
        return
    batches = {batch for attempt in groups(run)[1] for batch in attempt.sizes}
    if batches and run.outages.tolerable(rested_ms, rested_ms + MIX_BEGINS_MS // 2):
        first_ms = min(offer.time_ms for offer in run.record.offers if offer.task.batch in batches)
        if first_ms >= run.record.manifest["times"]["reveal_ms"]:
            yield f"the questions were mixed by {rested_ms} ms, and no comment was until the embargo had ended"


@check("R", timed=True)
def the_embargo_held_something_back(run):
    if run.published and run.statuses and run.cutoff_ms < reveal_ms(run):
        if not any(line["phase"] == "embargoed" for line in asked_too_soon(run)):
            phases = sorted({line["phase"] for line in run.statuses})
            yield f"the mix outlasted the embargo, so this run does not test it; the nodes showed only {phases}"
