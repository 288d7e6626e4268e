"""Whether the faults and lies of the workload really happened."""

from .checks import check
from .mixing import told
from .rehearsal import is_good

# A signal takes a moment to land, and a proxy to stop.
ONSET_MS = 250


def describe(fault):
    return f"{fault['do']} of node {fault.get('server', 'any')} after {fault['after']}"


@check("R")
def every_fault_struck(run):
    reported = [fault for fault in run.summary["faults"] if fault["do"] != "misbehave"]
    planned = [fault for fault in run.plan if fault["do"] != "misbehave"]
    if len(reported) != len(planned):
        yield f"the summary has {len(reported)} of {len(planned)} faults"
    for plan, fault in zip(planned, reported):
        anchor = run.faults_moments.get(plan["after"])
        if any(fault.get(name, value) != value for name, value in plan.items()):
            yield f"the {describe(plan)} was played with other settings"
        elif fault.get("applied_ms") is None:
            yield f"the {describe(plan)} never struck, so this run does not test it"
        elif anchor is not None and fault["applied_ms"] < anchor + plan.get("at_ms", 0) - 1:
            yield f"the {describe(plan)} struck too soon"


@check("R")
def absent_nodes_signed_nothing(run):
    """A certificate cannot hold the vote of a node that was away from the first sending to the receipt."""
    spells = run.outages.absences()
    for line in run.history:
        receipt = line.get("receipt")
        signers = run.signers.get(receipt[1:]) if isinstance(receipt, tuple) else None
        if isinstance(signers, frozenset) and is_good(run.origin(line)):
            sent = run.first_sent_ms[line["submission"]]
            for spell in spells:
                if spell.node in signers and spell.start + ONSET_MS < sent and line["done_ms"] < spell.end:
                    yield f"the {describe(spell.fault)} did not stop it voting for request {line['id']}"


@check("R")
def a_flood_sent_something(run):
    if run.floods and not run.summary["flooded"]:
        yield "the flood sent nothing"


@check("R")
def the_browsers_kept_their_times(run):
    if void := (run.summary.get("generator") or {}).get("void"):
        yield f"the run is void: {void}"


@check("R")
def every_liar_lied(run):
    yield from (f"server {server} told none of its lies" for server in run.lies if not told(run, server))
