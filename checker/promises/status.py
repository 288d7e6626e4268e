"""What each honest node said of itself and of the round, held against the faults and the record."""

from itertools import groupby
from math import inf

from .board import quorum
from .checks import check
from .rehearsal import DOCUMENTED_TOLERANCE_MS

# A node calls the board stalled after 5 s without a block that is due. It gets 3 s more to notice that, or a wrong clock.
NOTICE_MS = 8000
ENDED = ("published", "aborted")
BEFORE_THE_SEAL = ("key-generation", "ready", "intake")


def statuses(run):
    return [line for line in run.statuses if line["node"] not in run.lies]


def settled(spells, line):
    """The spells that had lasted long enough to be noticed when this status was asked for, and still did."""
    return [spell for spell in spells if spell.start + NOTICE_MS < line["asked_ms"] and line["ms"] < spell.end]


def during_stalls(run):
    """Each status that a sound node gave while the board had no quorum, with the nodes that were absent."""
    absences = run.outages.absences()
    for line in statuses(run):
        absent = {spell.node for spell in settled(absences, line)}
        sound = line["node"] not in run.outages.faulty_nodes(line["asked_ms"] - NOTICE_MS, line["ms"])
        if run.nodes - len(absent) < quorum(run.nodes) and sound and line["phase"] not in ENDED:
            yield line, absent


@check("S", timed=True)
def a_stalled_board_is_reported_with_the_nodes_to_blame(run):
    for line, absent in during_stalls(run):
        where = f"node {line['node']} at {line['ms']} ms"
        if line["ready"] or line["readyz"] == 200 or not line["stalled"]:
            yield f"{where} did not say that the board stood still"
        elif not absent <= set(line["stalled"]["nodes"]) <= run.outages.faulty_nodes(0, line["ms"]) | absent:
            yield f"{where} named nodes {line['stalled']['nodes']}, and {sorted(absent)} were absent"
        elif not all(f"(node {node})" in run.logs[line["node"]] for node in absent):
            yield f"the log of node {line['node']} does not name the absent nodes"


@check("S", timed=True)
def a_round_left_waiting_says_for_whom(run):
    last = {line["node"]: line for line in sorted(statuses(run), key=lambda line: line["ms"])}
    for node, line in last.items() if run.summary["outcome"] == "waiting" else []:
        faulty = run.outages.faulty_nodes(line["asked_ms"] - NOTICE_MS, inf)
        named = {peer for reason in (line["waiting"], line["stalled"]) if reason for peer in reason["nodes"]}
        if node not in faulty and not named & faulty:
            yield f"node {node} last said that it waited for {sorted(named)}, and {sorted(faulty)} were faulty"


def a_ballot_waited(run, start, end):
    """Whether a ballot waited for its receipt all through this time, and neither faults nor a flood kept it out."""
    waiting = (line for line in run.history if line["sent_ms"] < start and end < line["done_ms"])
    is_well = run.outages.tolerable(start, end) and not run.is_flooded(start, end)
    return is_well and any(line["outcome"] == "receipt" for line in waiting)


@check("S", timed=True)
def a_node_that_sees_no_blocks_is_not_ready(run):
    """Unless none is due. A block is due once another node has it, while a ballot waits, and from the cutoff on."""
    first_at = {}
    for line in sorted(statuses(run), key=lambda line: line["ms"]):
        first_at.setdefault(line["height"], line["ms"])
    by_node = sorted(statuses(run), key=lambda line: (line["node"], line["ms"]))
    for (node, height), (first, *later) in groupby(by_node, lambda line: (line["node"], line["height"])):
        due_ms = min((ms for other, ms in first_at.items() if other > height), default=inf)
        if first["phase"] == "intake" and run.record:
            due_ms = min(due_ms, run.cutoff_ms)
        for line in later:
            since_ms = line["asked_ms"] - NOTICE_MS
            if not line["ready"] or line["phase"] in ENDED or since_ms <= first["ms"]:
                continue
            if due_ms < since_ms or a_ballot_waited(run, since_ms, line["ms"]):
                yield f"node {node} was ready at {line['ms']} ms, and at height {height} since {first['ms']} ms"


@check("S", timed=True)
def a_wrong_clock_is_reported(run):
    skews = [spell for spell in run.outages.spells if abs(spell.fault.get("by_ms", 0)) > DOCUMENTED_TOLERANCE_MS]
    for line in statuses(run):
        own = [spell for spell in run.outages.spells if spell.node == line["node"]]
        if len(own) == 1 and own[0] in settled(skews, line) and run.outages.tolerable(own[0].start, line["ms"]):
            if line["phase"] not in ENDED and (line["ready"] or line["clock_error_ms"] is None):
                yield f"node {line['node']} did not say at {line['ms']} ms that its clock was wrong"


@check("S")
def no_status_says_what_is_false(run):
    for line in statuses(run):
        where = f"node {line['node']} at {line['ms']} ms"
        if run.record and line["inputs"] > len(run.inputs):
            yield f"{where} showed a turnout of {line['inputs']}, and there are {len(run.inputs)} inputs"
        if line["phase"] not in BEFORE_THE_SEAL and line["ms"] < run.cutoff_ms:
            yield f"{where} was in the phase {line['phase']}, before the cutoff"
        if run.record and line["phase"] not in BEFORE_THE_SEAL and line["inputs"] != len(run.inputs):
            yield f"{where} had sealed {line['inputs']} inputs, and there are {len(run.inputs)}"
        if framed := {blame["server"] for blame in line["blamed"]} - run.lies.keys():
            yield f"{where} blamed the honest servers {sorted(framed)}"
        if line["forked_at"] is not None:
            yield f"{where} said that the board had forked"
