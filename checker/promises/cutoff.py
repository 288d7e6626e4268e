"""Promise 7, extensions, and the bounds on the time of the seal and of receipts (docs/spec-closing.md)."""

from math import ceil

from .checks import check
from .intake import ended
from .outages import RECOVERY_MS
from .rehearsal import DOCUMENTED_TOLERANCE_MS, is_good
from .waiting import back_ms, is_waiting

SEAL_MS, SEAL_WITH_FAULTS_MS = 1000, 10_000
# By then after a cutoff, the servers have agreed on a seal or on an extension.
AGREEMENT_MS = 15_000
RECEIPT_P99_MS, SLOWEST_RECEIPT_MS = 1000, 2000
# The exit code of `parmix extend` when no seal can come before the new cutoff.
CERTAIN = 0
HOLD_MS = 60_000
# A server consents once it has lacked the words for this long.
CONSENT_MS = 2000
# If no ballot waits, words may be this late and move no cutoff.
GRACE_MS = 16_000
# Every server notices that it has had no quorum for so long, and that it has itself stood still for so long.
PLAIN_OUTAGE_MS, PLAIN_STALL_MS = 3000, 1000


def wrong_clocks(run):
    return {spell.node for spell in run.outages.spells if spell.fault["do"] == "skew"}


def is_owed(run, line):
    """Whether the member of this request must have an input. Overload and floods excuse nothing."""
    cast_ms, period_ms = run.due_ms(line), run.closing_ms
    if cast_ms > run.close_ms:
        return False
    if run.outages.tolerable(cast_ms, cast_ms + period_ms / 2):
        return True
    kept_trying = line["outcome"] != "unknown" or line["done_ms"] >= run.cutoff_ms
    # So many wrong clocks can use up the allowance at once.
    has_allowance = not wrong_clocks(run) or len(wrong_clocks(run) | run.lies.keys()) <= run.tolerate
    ended_in_time = run.outages.over_by((run.top_ms if has_allowance else run.cutoff_ms) - 2 * period_ms, run.cutoff_ms)
    was_waited_for = ended_in_time and cast_ms <= run.base_close_ms
    return kept_trying and (was_waited_for or run.outages.tolerable(run.close_ms, run.cutoff_ms))


@check("7")
def ballots_cast_by_the_close_are_counted(run):
    """It goes by when a request was due, however late the host sent it."""
    for line in run.history:
        request = run.origin(line)
        if is_good(request) and request["member"] not in run.input_of and is_owed(run, line):
            yield f"request {line['id']} was cast {run.close_ms - run.due_ms(line)} ms before the close, and its member has no input"


@check("9")
def a_flood_costs_no_ballot_cast_by_the_close(run):
    return ballots_cast_by_the_close_are_counted(run) if run.floods else []


def extend_commands(run):
    return [line for line in run.commands if line["do"] == "extend"]


def busy_spells(run):
    """Each spell in which an honest server said that it turned anyone away, with its times."""
    open_ms = run.manifest["times"]["open_ms"]
    for line in run.statuses:
        for spell in line.get("turned_away") or []:
            if line["node"] not in run.lies:
                yield line["node"], spell["from_ms"] - open_ms, spell["until_ms"] - open_ms, spell


def shortages(run):
    """Those in which it was overloaded, or told a ballot "busy"."""
    return [busy for busy in busy_spells(run) if busy[3]["overloaded"] or busy[3]["ballots"]]


def overloads(run):
    return [*run.floods, *((first, last) for _, first, last, _ in shortages(run))]


def troubles(run, base_ms, cutoff_ms):
    """The nodes that failed from the period before `base_ms` until a seal was due, and whether members were cut off.

    An earlier outage counts if pages were still owed time to come back in the middle of that period. A node that was
    only down, while the rest went on, owes them none."""
    close_ms, due_ms, outages = base_ms - run.closing_ms, cutoff_ms + AGREEMENT_MS, run.outages

    def delays(start, recovered, earns_calm=True):
        is_felt = earns_calm and back_ms(start, recovered - RECOVERY_MS) > close_ms + run.closing_ms / 2
        return start < due_ms and (recovered > close_ms or is_felt)

    def earns_calm(spell):
        return spell.fault.get("do") in ("pause", "cut") or not outages.tolerable(spell.start, spell.end)

    nodes = {spell.node for spell in outages.faulty if delays(spell.start, spell.end, earns_calm(spell))}
    return nodes, any(delays(*cut) for cut in outages.member_cuts)


def may_lack_words(run, base_ms, cutoff_ms):
    """Whether more went wrong than the round tolerates."""
    nodes, is_cut = troubles(run, base_ms, cutoff_ms)
    is_overloaded = any(start < cutoff_ms and base_ms - run.closing_ms < end for start, end in overloads(run))
    return len(nodes) > run.outages.spare or is_cut or is_overloaded


def may_have_late_words(run):
    """Whether more nodes failed or turned anyone away than the round tolerates. A flood alone delays no word."""
    nodes, is_cut = troubles(run, run.cutoff_ms, run.cutoff_ms)
    nodes |= {node for node, first, last, _ in busy_spells(run) if first < run.cutoff_ms and run.close_ms < last}
    return len(nodes) > run.outages.spare or is_cut


def extensions(run):
    """Each extension with its time, the cutoff before it, and that cutoff without waiting."""
    before = [run.first_cutoff_ms, *run.extended_to_ms]
    return zip(run.record.extensions if run.record else [], run.extended_to_ms, before, run.bases)


@check("7")
def only_a_majority_moves_the_cutoff_and_in_public(run):
    if not run.record:
        return
    times, listed = run.record.manifest["times"], []
    for extension, cutoff_ms, before_ms, base_ms in extensions(run):
        signers = run.record.consenters(extension)
        listed.append({"cutoff_ms": extension.cutoff_ms, "servers": sorted(signers)})
        willing = {line["server"] for line in extend_commands(run) if line["cutoff_ms"] == cutoff_ms}
        is_allowed = is_waiting(run.first_cutoff_ms, cutoff_ms) and cutoff_ms < base_ms + run.allowance_ms
        if is_allowed and may_lack_words(run, base_ms, before_ms):
            willing = set(range(run.round["servers"]))
        if 2 * len(signers) <= run.round["servers"] or signers - willing - run.lies.keys():
            yield f"servers {sorted(signers)} signed an extension that only {sorted(willing)} had reason to"
        if not run.record.planned_cutoff_ms < extension.cutoff_ms <= times["latest_cutoff_ms"]:
            yield f"the extension to {cutoff_ms} ms is outside the manifest's limits"
    if run.record.result.get("extensions", []) != listed:
        yield "the result does not list the board's extensions"


@check("7", timed=True)
def waiting_ends_once_pages_have_had_time_to_come_back(run):
    """The servers need a whole period after that, and a seal's time to agree."""
    base_ms, spans = run.bases[-1], []
    for start, end in sorted([*run.outages.storms, *overloads(run)]):
        if start < run.cutoff_ms:
            first, last = spans.pop() if spans and start <= spans[-1][1] else (start, end)
            spans.append((first, max(last, end)))
    enough_ms = max([base_ms, *(back_ms(*span) for span in spans)]) + run.closing_ms + AGREEMENT_MS
    if run.record and run.cutoff_ms > enough_ms:
        yield f"the servers waited until {run.cutoff_ms} ms, and {enough_ms:.0f} ms would have done"


@check("7")
def an_extension_called_certain_holds(run):
    for line in extend_commands(run) if run.record else []:
        if line["code"] == CERTAIN and run.cutoff_ms < line["cutoff_ms"]:
            yield f"operator {line['server']} was told that {line['cutoff_ms']} ms was certain, and the seal came first"


@check("7", timed=True)
def a_majority_that_signs_in_time_moves_the_cutoff(run):
    """In time is before the cutoff, or before a board that was down at the cutoff has its quorum again."""
    first_ms = run.first_cutoff_ms
    down = [spell.end for spell in run.outages.absences() if spell.start < first_ms < spell.end]
    deadline_ms = min(down) if not run.outages.tolerable(first_ms, first_ms + 1) and down else first_ms
    commands = [line for line in extend_commands(run) if line["ms"] <= deadline_ms]
    for cutoff_ms in {line["cutoff_ms"] for line in commands} if run.record else []:
        signers = {line["server"] for line in commands if line["cutoff_ms"] == cutoff_ms}
        if 2 * len(signers) > run.round["servers"] and run.cutoff_ms < cutoff_ms:
            yield f"operators {sorted(signers)} extended the cutoff to {cutoff_ms} ms in time, and it did not move"


def overlap_ms(run, close_ms, start, end):
    """How much of the time between these two lies in a period that begins at `close_ms`."""
    return min(end, close_ms + run.closing_ms) - max(start, close_ms)


def could_still_extend(run):
    """Whether allowance was left at the final cutoff, and the servers could meet well before it ran out."""
    if not run.record or run.cutoff_ms + 1000 > run.top_ms or wrong_clocks(run):
        return False
    return run.outages.over_by(run.top_ms - min(2 * run.closing_ms, AGREEMENT_MS), run.cutoff_ms)


def periods(run):
    """When each span may begin on which a word can rest: from the close on, and ending by the seal."""
    return range(run.base_close_ms, ceil(min(max(run.sealed_ms, run.cutoff_ms), run.top_ms)) - run.closing_ms + 1, 50)


@check("7")
def an_outage_in_the_period_puts_the_seal_off_if_the_manifest_says_so(run):
    """Also after an extension by hand, from which the allowance starts afresh."""
    stoppages = run.outages.stoppages()

    def is_spoiled(close_ms):
        return any(overlap_ms(run, close_ms, *stoppage) >= PLAIN_OUTAGE_MS for stoppage in stoppages)

    if could_still_extend(run) and all(map(is_spoiled, periods(run))):
        yield f"the board was down during {stoppages} ms, and had no whole period before the seal"


def servers_that_were_plainly_unwell(run):
    """The honest servers that had no span before the seal on which their word could rest."""
    absences, spells = run.outages.absences(), shortages(run)

    def unwell_in(close_ms):
        unwell = set()
        for spell in absences:
            plain_ms = PLAIN_OUTAGE_MS if spell.fault["do"] == "cut" else PLAIN_STALL_MS
            if overlap_ms(run, close_ms, spell.start, spell.end) >= plain_ms and not spell.fault.get("one_way"):
                unwell.add(spell.node)
        for node, first, last, spell in spells:
            # A spell does not say when within it each thing happened, so it must lie wholly in the time that counts.
            if close_ms <= first and last <= close_ms + run.closing_ms / (1 if spell["overloaded"] else 2):
                unwell.add(node)
        return unwell

    return (set(range(run.round["servers"])) - run.lies.keys()).intersection(*map(unwell_in, periods(run)))


@check("7")
def no_seal_comes_without_t_plus_1_servers_that_were_well(run):
    """Liars may give their word whatever happened to them."""
    if could_still_extend(run):
        unwell = servers_that_were_plainly_unwell(run)
        if run.round["servers"] - len(unwell) <= run.tolerate:
            yield f"servers {sorted(unwell)} were not well for a whole period, and the seal came at {run.sealed_ms:.0f} ms"


@check("D", timed=True)
def the_seal_follows_the_cutoff_soon(run):
    start, end = run.cutoff_ms - DOCUMENTED_TOLERANCE_MS, run.cutoff_ms + AGREEMENT_MS
    sealed_ms = run.sealed_ms
    # A server holds back while a time is ahead that its operator has consented to.
    ahead = [line for line in extend_commands(run) if line["cutoff_ms"] > run.cutoff_ms]
    unwilling = run.outages.faulty_nodes(start, run.cutoff_ms + SEAL_MS) | {line["server"] for line in ahead}
    limit_ms = SEAL_WITH_FAULTS_MS if unwilling else SEAL_MS
    if run.allowance_ms and run.cutoff_ms == run.bases[-1] and may_have_late_words(run):
        limit_ms = max(limit_ms, GRACE_MS + SEAL_MS)
    if ahead and len(unwilling) > run.outages.most_absent:
        limit_ms += min(HOLD_MS, max(line["cutoff_ms"] for line in ahead) - run.cutoff_ms)
    if sealed_ms > run.cutoff_ms + limit_ms and run.outages.tolerable(start, end):
        yield f"the seal came {sealed_ms - run.cutoff_ms:.0f} ms after the cutoff, and {limit_ms} are allowed"


def owed_receipts(run):
    """A ballot that comes as the servers agree on an extension must wait for it."""
    moved = [before_ms for _, cutoff_ms, before_ms, _ in extensions(run) if is_waiting(run.first_cutoff_ms, cutoff_ms)]
    served = (line for line in ended(run, "receipt") if line["sent_ms"] < run.cutoff_ms)
    prompt = (it for it in served if not any(ms < it["done_ms"] and it["sent_ms"] < ms + CONSENT_MS for ms in moved))
    return [line for line in prompt if run.outages.tolerable(line["sent_ms"], line["done_ms"])]


@check("D", timed=True)
def receipts_come_soon(run):
    """Also for browsers, and while nodes fail or lie."""
    waits = [line["done_ms"] - line["sent_ms"] for line in owed_receipts(run)]
    if (late := sum(ms >= RECEIPT_P99_MS for ms in waits)) > len(waits) - ceil(0.99 * len(waits)):
        yield f"the slowest 1% of receipts took too long: {late} of {len(waits)} were late"
    if (slowest_ms := max(waits, default=0)) >= SLOWEST_RECEIPT_MS:
        yield f"the slowest receipt took {slowest_ms:.0f} ms"
