"""What a federation's nodes promise beyond one round's board: rounds side by side, proposals, bundles and winners."""

from collections import Counter
from itertools import combinations

from .board import Reader
from .checks import panics
from .federation import OPTIONS, SEATS
from .roll import DONE, about, check

RECEIPT, REFUSAL = 200, 422


@check("R")
def one_round_failed_and_one_was_retired(run):
    if any(seen["status"] and seen["status"]["ready"] for seen in run.notes["seen"]["broken"]):
        yield "the broken round ran"
    if not any(line["code"] == DONE for line in run.notes["retired"]):
        yield "no node retired the early round"


@check("H")
def no_host_ends_for_a_round_that_fails(run):
    yield from (f"node {node} ended by itself" for node in run.notes["crashes"])
    yield from (f"a node {panic}" for log in run.logs for panic in panics(log))


@check("H")
def retiring_destroys_that_rounds_secret_and_no_other(run):
    servers = len(run.manifest["servers"])
    mirrors = [(seen["status"] or {}).get("mirror") for seen in run.seen]
    is_archived = mirrors.count({"state": "verified"}) >= len(mirrors) - run.manifest["tolerate"]
    for node, (seen, retired) in enumerate(zip(run.seen, run.notes["retired"])):
        if run.name == "early" and retired["code"] == DONE and seen["has_secret"]:
            yield f"node {node} has the secret of a round that it retired"
        if run.name != "early" and node < servers and not seen["has_secret"] and not is_archived:
            yield f"server {node} has lost the round's secret"


@check("H")
def every_node_serves_each_rounds_own_result(run):
    for node, seen in enumerate(run.seen):
        if seen["result"] != run.record.result and (seen["result"] or run.name != "early"):
            yield f"node {node} served {'another' if seen['result'] else 'no'} result"


@check("H")
def a_one_time_key_serves_one_round(run):
    keys = Counter(server["box_key"] for manifest in run.manifests for server in manifest["servers"])
    yield from (f"the box key {key} is in {count} manifests" for key, count in keys.items() if count > 1)


@check("H")
def a_round_that_was_replaced_or_lacks_approvals_does_not_open(run):
    for node, seen in enumerate(run.notes["seen"]["unapproved"]):
        if seen["status"] and seen["status"]["phase"] != "key-generation":
            yield f"the round with too few approvals reached {seen['status']['phase']} on node {node}"
    for node, seen in enumerate(run.notes["seen"]["replaced"]):
        if seen["status"]:
            yield f"node {node} still serves the round that was replaced"


def frames(line):
    reader = Reader(bytes.fromhex(line["said"]["frames"]))
    while reader.at < len(reader.data):
        yield reader.number(2), reader.number(2), reader.sized()


@check("1")
def each_submission_of_a_bundle_gets_its_own_answer(run):
    for line, slot in run.lines("bundle"):
        if sorted(place for place, *_ in frames(line)) != list(range(len(line["sent"]))):
            yield f"{about(line)} has not one frame for each submission"
            continue
        for place, status, body in frames(line):
            digest = line["sent"][place]
            if status == RECEIPT and run.flaw_of(body, digest) or status == REFUSAL and digest == slot.input:
                yield f"server {line['node']} falsely answered {status} at {place} in member {line['id']}'s bundle"


@check("2")
def every_node_names_winners_that_the_rankings_allow(run):
    """Any single transferable vote gives k seats to options that over k quotas of the ballots rank above all others."""
    rankings = run.record.result["tally"]["questions"][0]["rankings"]
    named = {tuple(seen["winners"][0]["winners"]) for seen in run.seen if seen["winners"]}
    if len(named) > 1 or (not named and run.name != "early"):
        yield f"the nodes named the winners {named}"
    ballots = sum(count for _, count in rankings)
    for winners in map(set, named):
        for party in (set(party) for size in range(1, OPTIONS + 1) for party in combinations(range(OPTIONS), size)):
            support = sum(count for ranking, count in rankings if set(ranking[: len(party)]) == party)
            owed = min(len(party), (support * (SEATS + 1) - 1) // ballots)
            if len(winners & party) < owed or len(winners) != SEATS:
                yield f"the winners are {winners}, and {party} are owed {owed} of {SEATS} seats"
