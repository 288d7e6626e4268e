"""Promise 7, extensions of the cutoff, and the bounds on the time of the seal and of receipts."""

from math import ceil, inf

from .checks import check
from .intake import ended, missed
from .rehearsal import DOCUMENTED_TOLERANCE_MS

IN_TIME_MS, IN_TIME_UNDER_FLOOD_MS = 250, 5000
# A browser gets so many round trips more, for new connections.
ROUND_TRIPS = 5
SEAL_MS, SEAL_WITH_FAULTS_MS = 1000, 15_000
RECEIPT_P99_MS, SLOWEST_RECEIPT_MS = 1000, 2000
# The page waits up to a second before it asks other servers, so one silent server costs its members that much.
BROWSERS_WITH_FAULTS_P99_MS = 1500
# The exit code of `parmix extend` when no seal can come before the new cutoff.
CERTAIN = 0
MINUTE_MS = HOLD_MS = 60_000
LADDER_MINUTES = (1, 2, 4, 8, 15, 30, 45, 60)
# An outage of this length is noticed by every server, and so is a shorter one that lasts until the cutoff.
PLAIN_OUTAGE_MS, PLAIN_CLOSING_OUTAGE_MS = 3000, 1000
# So near the cutoff, a port that keeps a caller waiting for 250 ms has cause. That caller's receipt takes longer still.
LAST_CALL_MS, LAST_CALL_WAIT_MS = 5000, 500
LAST_MOMENTS_MS, LAST_TROUBLE_MS = 2000, 250
# A server that stands still for 250 ms, until 250 ms before the cutoff or later, has had last trouble. A signal takes a moment.
PLAIN_STALL_MS, PLAIN_STALL_ENDS_MS = 300, 200


def in_time_ms(run):
    if run.is_flooded(run.cutoff_ms - IN_TIME_UNDER_FLOOD_MS, run.cutoff_ms):
        return IN_TIME_UNDER_FLOOD_MS
    return IN_TIME_MS + (ROUND_TRIPS * run.round.get("round_trip_ms", 50) if run.has_browsers else 0)


def left_out(run, margin_ms, waits=()):
    """Time in one of the spells `waits` does not count."""
    for line in missed(run):
        early_ms = run.cutoff_ms - line["sent_ms"]
        waited_ms = sum(max(0, min(end, run.cutoff_ms) - max(start, line["sent_ms"])) for start, end in waits)
        if early_ms - waited_ms >= margin_ms and run.outages.tolerable(line["sent_ms"], run.cutoff_ms + DOCUMENTED_TOLERANCE_MS):
            yield f"request {line['id']} began {early_ms:.0f} ms before the cutoff, and its member has no input"


@check("7", timed=True)
def ballots_started_in_time_are_counted(run):
    """Nothing excuses this but too many faults. If a server says "busy", the client must find another."""
    return left_out(run, in_time_ms(run))


@check("7")
def ballots_started_in_time_are_counted_on_a_crowded_host(run):
    """The same, without the time for which `--crowded` saw a thread wait for a core. Full queues excuse nothing."""
    return left_out(run, in_time_ms(run), run.summary["crowded"] or ())


@check("9", timed=True)
def a_flood_costs_no_ballot_begun_five_seconds_before_the_cutoff(run):
    if run.floods:
        yield from left_out(run, IN_TIME_UNDER_FLOOD_MS)


def extend_commands(run):
    return [line for line in run.commands if line["do"] == "extend"]


def ladder(run):
    """The times to which servers may extend the cutoff by themselves."""
    total_ms = round(1000 * run.round.get("auto_extend_s", 0))
    return {run.window_ms + min(total_ms, MINUTE_MS * minutes) for minutes in LADDER_MINUTES if total_ms}


def servers_with_cause(run, cutoff_ms):
    """The servers that may have been down, had no quorum or shed ballots from a minute before this cutoff."""
    start, servers = max(0, cutoff_ms - MINUTE_MS), set(range(run.round["servers"]))
    flooded = any(fault["do"] == "flood" for fault in run.summary["faults"])
    closing = (line for line in run.history if start <= line["sent_ms"] < cutoff_ms)
    overloaded = any(min(line["done_ms"], cutoff_ms) - line["sent_ms"] >= RECEIPT_P99_MS for line in closing)
    if flooded or overloaded or not run.outages.tolerable(start, run.cutoff_ms):
        return servers
    return servers & run.outages.faulty_nodes(start, run.cutoff_ms)


def servers_that_kept_a_browser_waiting(run, start, cutoff_ms):
    closing = (line for line in run.history if run.has_browsers and start <= line["sent_ms"] < cutoff_ms)
    slow = (line for line in closing if min(line["done_ms"], cutoff_ms) - line["sent_ms"] >= LAST_CALL_WAIT_MS)
    return {run.requests[line["id"]]["via"] for line in slow}


def servers_behind_at_the_last_call(run, cutoff_ms):
    """The servers that kept a browser waiting just before this cutoff. Another's fault takes no cause from them."""
    return servers_that_kept_a_browser_waiting(run, cutoff_ms - LAST_CALL_MS, cutoff_ms)


def may_be_last_trouble(run, spell):
    """Whether this fault can keep its node from running, from answering callers or from hearing a quorum for long enough."""
    if spell.end - spell.start < LAST_TROUBLE_MS:
        return False
    if peers := spell.fault.get("peers"):
        others = {it.node for it in run.outages.faulty if it.start < spell.end and spell.start < it.end} - {spell.node}
        return len(others.union(peers)) > run.outages.most_absent
    return spell.fault["do"] in ("kill", "pause", "cut", "slow")


def servers_that_share_the_trouble(run, cutoff_ms):
    """Every server, if T + 1 of them lie, kept a browser waiting, or were absent or slow in the last moments."""
    start, servers = cutoff_ms - LAST_MOMENTS_MS, set(range(run.round["servers"]))
    recent = (spell for spell in run.outages.spells if spell.start < cutoff_ms and start < spell.end)
    struck = {spell.node for spell in recent if may_be_last_trouble(run, spell)}
    # A server that stays away until the seal tells nobody of its trouble.
    sealed_ms = cutoff_ms + SEAL_WITH_FAULTS_MS + (HOLD_MS if extend_commands(run) else 0)
    gone = {spell.node for spell in run.outages.absences() if spell.start < cutoff_ms and spell.end > sealed_ms}
    troubled = run.lies.keys() | struck | servers_that_kept_a_browser_waiting(run, start, cutoff_ms)
    return servers if len(servers & troubled - gone) > run.tolerate else set()


def servers_in_plain_last_trouble(run):
    """The honest servers that certainly had last trouble, and were there at the cutoff to say so."""
    troubled = set()
    for spell in run.outages.absences():
        ends_late = run.cutoff_ms - PLAIN_STALL_ENDS_MS <= spell.end < run.cutoff_ms
        if spell.fault["do"] == "pause" and spell.end - spell.start >= PLAIN_STALL_MS and ends_late:
            troubled.add(spell.node)
    for line in run.statuses:
        for spell in line.get("turned_away") or []:
            # Dropped connections may be a small flood's, which is no trouble.
            ahead_ms = run.record.cutoff_ms - spell["until_ms"]
            if spell["ballots"] and not spell["connections"] and IN_TIME_MS <= ahead_ms <= LAST_MOMENTS_MS - IN_TIME_MS:
                troubled.add(line["node"])
    start, end = run.cutoff_ms - LAST_MOMENTS_MS, run.cutoff_ms + DOCUMENTED_TOLERANCE_MS
    near = (spell for spell in run.outages.spells if spell.start < end and start < spell.end)
    unheard = {spell.node for spell in near if spell.fault["do"] != "pause" or spell.end >= run.cutoff_ms}
    return set(range(run.round["servers"])) & troubled - unheard - run.lies.keys()


@check("7")
def only_a_majority_moves_the_cutoff_and_in_public(run):
    if not run.record:
        return
    times, listed, before_ms = run.record.manifest["times"], [], run.window_ms
    for extension in run.record.extensions:
        signers, cutoff_ms = run.record.consenters(extension), extension.cutoff_ms - times["open_ms"]
        listed.append({"cutoff_ms": extension.cutoff_ms, "servers": sorted(signers)})
        willing = {line["server"] for line in extend_commands(run) if line["cutoff_ms"] == cutoff_ms}
        if cutoff_ms in ladder(run):
            troubled = servers_with_cause(run, before_ms) | servers_behind_at_the_last_call(run, before_ms)
            willing |= troubled | servers_that_share_the_trouble(run, before_ms)
        before_ms = cutoff_ms
        if 2 * len(signers) <= run.round["servers"] or signers - willing - run.lies.keys():
            yield f"servers {sorted(signers)} signed an extension that only {sorted(willing)} had reason to"
        if not times["cutoff_ms"] < extension.cutoff_ms <= times["latest_cutoff_ms"]:
            yield f"the extension to {cutoff_ms} ms is outside the manifest's limits"
    if run.record.result.get("extensions", []) != listed:
        yield "the result does not list the board's extensions"


@check("7")
def an_extension_called_certain_holds(run):
    for line in extend_commands(run) if run.record else []:
        if line["code"] == CERTAIN and run.cutoff_ms < line["cutoff_ms"]:
            yield f"operator {line['server']} was told that {line['cutoff_ms']} ms was certain, and the seal came first"


@check("7", timed=True)
def a_majority_that_signs_in_time_moves_the_cutoff(run):
    """In time is before the cutoff, or before a board that was down at the cutoff has its quorum again."""
    down = [spell.end for spell in run.outages.absences() if spell.start < run.window_ms < spell.end]
    deadline_ms = min(down) if not run.outages.tolerable(run.window_ms, run.window_ms + 1) and down else run.window_ms
    commands = [line for line in extend_commands(run) if line["ms"] <= deadline_ms]
    for cutoff_ms in {line["cutoff_ms"] for line in commands} if run.record else []:
        signers = {line["server"] for line in commands if line["cutoff_ms"] == cutoff_ms}
        if 2 * len(signers) > run.round["servers"] and run.cutoff_ms < cutoff_ms:
            yield f"operators {sorted(signers)} extended the cutoff to {cutoff_ms} ms in time, and it did not move"


@check("7", timed=True)
def an_outage_at_the_cutoff_extends_it_if_the_manifest_says_so(run):
    """The outage must be plain, and end soon enough for the servers to meet before the top of the ladder."""
    top_ms = max(ladder(run), default=0)
    for start, end in run.outages.stoppages() if run.record and run.cutoff_ms < top_ms else []:
        in_last_minute_ms = min(end, run.cutoff_ms) - max(start, run.cutoff_ms - MINUTE_MS, 0)
        plain_ms = PLAIN_CLOSING_OUTAGE_MS if end >= run.cutoff_ms else PLAIN_OUTAGE_MS
        if in_last_minute_ms >= plain_ms and end + SEAL_WITH_FAULTS_MS < top_ms:
            yield f"the board was down from {start:.0f} to {end:.0f} ms, and the cutoff stayed {run.cutoff_ms:.0f} ms"


@check("7", timed=True)
def last_trouble_of_t_plus_1_servers_extends_the_cutoff(run):
    """A member who asks only those has no time to ask more. A majority must be there to sign."""
    if not run.record or run.cutoff_ms >= max(ladder(run), default=0):
        return
    troubled = servers_in_plain_last_trouble(run)
    away = {spell.node for spell in run.outages.spells if spell.start < run.cutoff_ms + HOLD_MS and run.cutoff_ms <= spell.end}
    if len(troubled) > run.tolerate and len(away | run.lies.keys()) <= run.tolerate:
        yield f"servers {sorted(troubled)} had trouble in the last moments, and the cutoff stayed {run.cutoff_ms:.0f} ms"


@check("D", timed=True)
def the_seal_follows_the_cutoff_soon(run):
    start, end = run.cutoff_ms - DOCUMENTED_TOLERANCE_MS, run.cutoff_ms + SEAL_WITH_FAULTS_MS
    seal_s = run.summary.get("close_to_seal_s")
    sealed_ms = inf if seal_s is None else run.window_ms + 1000 * seal_s
    limit_ms = SEAL_WITH_FAULTS_MS if run.outages.faulty_nodes(start, run.cutoff_ms + SEAL_MS) else SEAL_MS
    # Signers wait for servers that might join them. That takes two honest signers and some servers that are silent.
    by_hand = {line["server"] for line in extend_commands(run) if line["cutoff_ms"] > run.cutoff_ms}
    has_rung = run.cutoff_ms < max(ladder(run), default=0)
    signers = by_hand | (servers_with_cause(run, run.cutoff_ms) if has_rung else set())
    if 2 * len(signers | run.outages.faulty_nodes(start, end)) > run.round["servers"]:
        # On a board that kept its quorum they wait only 5 s, and only for a faulty server, whose limit has room for that.
        kept_quorum = run.outages.tolerable(max(0, run.cutoff_ms - MINUTE_MS), end)
        limit_ms += HOLD_MS if by_hand or not kept_quorum else 0
    if sealed_ms > run.cutoff_ms + limit_ms and run.outages.tolerable(start, end):
        yield f"the seal came {sealed_ms - run.cutoff_ms:.0f} ms after the cutoff, and {limit_ms} are allowed"


def owed_receipts(run):
    served = (line for line in ended(run, "receipt") if line["sent_ms"] < run.cutoff_ms)
    return [line for line in served if run.outages.tolerable(line["sent_ms"], line["done_ms"])]


def slowest_in_a_hundred(owed, limit_ms):
    late = sum(line["done_ms"] - line["sent_ms"] >= limit_ms(line) for line in owed)
    if late > len(owed) - ceil(0.99 * len(owed)):
        yield f"the slowest 1% of receipts took too long: {late} of {len(owed)} were late"


@check("D", timed=True)
def receipts_come_soon(run):
    def limit_ms(line):
        is_hedging = run.has_browsers and run.outages.faulty_nodes(line["sent_ms"], line["done_ms"])
        return BROWSERS_WITH_FAULTS_P99_MS if is_hedging else RECEIPT_P99_MS

    owed = owed_receipts(run)
    yield from slowest_in_a_hundred(owed, limit_ms)
    if (slowest_ms := max((line["done_ms"] - line["sent_ms"] for line in owed), default=0)) >= SLOWEST_RECEIPT_MS:
        yield f"the slowest receipt took {slowest_ms:.0f} ms"


@check("D", timed=True, known_issue=161)
def browsers_have_receipts_within_a_second(run):
    """Also while nodes fail or lie."""
    return slowest_in_a_hundred(owed_receipts(run) if run.has_browsers else [], lambda _: RECEIPT_P99_MS)
