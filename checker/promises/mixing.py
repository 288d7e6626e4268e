"""Who shuffled what and when, how the round ended, and who was blamed."""

from collections import defaultdict
from math import inf

from .board import Task
from .checks import check, everywhere, panics
from .tracks import mixed_at, published_tracks

# Time enough for a remix of each track.
REMIX_S = 1800
FALSE_SHUFFLES = ("drop", "duplicate", "replace", "tag")
# Nobody can prove that a blob is false without having it.
HIDING = {"withhold", "silent", "ration"}


def slot(task):
    return task["batch"], task["step"]


def offers(run):
    return run.record.offers if run.record else []


def seen_too_late(run):
    """Digests of offers that no honest node saw until one had seen the ending. No record can hold evidence of those."""
    events = [event for event in run.events if event["node"] not in run.lies]
    ended_ms = min((event["ms"] for event in events if event.get("phase") == "published"), default=inf)
    sightings = [event for event in events if event["event"] == "offer"]
    return {e["digest"] for e in sightings} - {e["digest"] for e in sightings if e["ms"] <= ended_ms}


def offered_twice(run, but=()):
    """Slots in which one server signed two shuffles, whether nodes saw them or the board has them."""
    digests = defaultdict(set)
    for line in run.shuffles:
        if line["digest"] not in but:
            digests[line["server"], *slot(line)].add(line["digest"])
    for offer in offers(run) + (run.record.exposures if run.record else []):
        if offer.task.kind == "shuffle":
            digests[offer.author, offer.task.batch, offer.task.step].add(offer.digest)
    return [key for key, signed in digests.items() if len(signed) > 1]


def begun_again(run):
    """The shuffles of its own that a server began both before and after a crash. An output may have left each time."""
    starts = defaultdict(list)
    for event in run.events:
        if event["event"] == "started" and event["checking"] is None and event["task"]["kind"] == "shuffle":
            starts[event["node"], slot(event["task"])].append(event["ms"])
    kills = [spell for spell in run.outages.spells if spell.fault["do"] == "kill"]
    return [key for key, ms in starts.items() if any(k.node == key[0] and min(ms) < k.start < max(ms) for k in kills)]


@check("R")
def the_listed_shuffles_are_the_boards(run):
    if run.record:
        listed = sorted((s["server"], *slot(s), s["digest"]) for s in run.shuffles if s["accepted"])
        if listed != sorted((o.author, o.task.batch, o.task.step, o.digest) for o in run.record.accepted("shuffle")):
            yield "shuffles.jsonl accepts other shuffles than T+1 servers vouched for on the board"


@check("3")
def an_honest_server_signs_one_shuffle_a_slot(run):
    for server, batch, step in offered_twice(run):
        if server not in run.lies:
            yield f"server {server} signed two shuffles for batch {batch}, step {step}"


@check("3")
def the_board_gives_each_server_one_input_a_slot(run):
    """A restored server knows nothing but the board, and would shuffle each input that it found there."""
    if not run.record:
        return
    accepted, pledged = {offer.task: offer for offer in run.record.accepted("shuffle")}, set()
    for pledge in run.record.pledges:
        before = accepted.get(pledge.task._replace(step=pledge.task.step - 1))
        if pledge.task in pledged or (before and before.accepted_at < pledge.position):
            yield f"server {pledge.server} pledged an input for {pledge.task}, which had one already"
        pledged.add(pledge.task)
        has_offered = any((offer.task, offer.author) == (pledge.task, pledge.server) for offer in offers(run))
        if has_offered and (not before or before.blobs[0] != pledge.blob):
            yield f"server {pledge.server} offered {pledge.task} on another input than it had pledged"


@check("6")
def each_batch_passes_distinct_servers_in_each_phase(run):
    authors = defaultdict(list)
    for line in run.shuffles:
        if line["accepted"]:
            authors[line["batch"], line["step"] // (run.tolerate + 1)].append(line["server"])
    whole = {passage for track in published_tracks(run) for passage in track.phases}
    for batch, phase in sorted(whole | authors.keys()):
        servers = authors[batch, phase]
        if len(set(servers)) != len(servers) or ((batch, phase) in whole and len(servers) != run.tolerate + 1):
            yield f"batch {batch} passed servers {servers} in phase {phase + 1}"


@everywhere("6")
def nothing_is_opened_early(run):
    if not run.record:
        return
    if any(time < run.record.cutoff_ms for time in run.record.coin_times):
        yield "a coin share is on the board before the seal"
    early_seal_ms = run.record.manifest["times"].get("early_seal_ms", inf)
    if any(not early_seal_ms <= time < run.record.cutoff_ms for time in run.record.early_coin_times):
        yield "a share of the early coin is on the board before the early seal, or after the real one"
    late_offers = [offer for offer in offers(run) if not early_seal_ms <= offer.time_ms < run.record.cutoff_ms]
    if run.has_too_few and (late_offers or run.record.coin_times or run.published):
        yield "too few inputs were mixed"
    # Otherwise a majority could see one constituency's result, and then abort the round.
    mixed = mixed_at(run)
    for offer in offers(run):
        if offer.task.kind != "shuffle" and offer.position <= mixed.get(offer.task.batch, inf):
            yield f"server {offer.author} decrypted batch {offer.task.batch} before every track of its group was mixed"


@check("4")
def accepted_shuffles_are_never_redone(run):
    accepted = set()
    for line in run.shuffles:
        if line["accepted"]:
            if slot(line) in accepted:
                yield f"two shuffles are accepted for batch and step {slot(line)}"
            accepted.add(slot(line))
    # A server that has lost its shuffle computes it again if no other holder serves it. The bytes must be the same.
    wiped = {spell.node for spell in run.outages.spells if spell.fault.get("disk", "kept") != "kept"}
    knew, excused = set(), run.lies.keys() | (wiped if run.outages.may_lose_a_blob else set())
    for event in run.events:
        task = event.get("task") or event.get("work", {}).get("task")
        if not task or task["kind"] != "shuffle" or event["node"] in excused:
            continue
        if event["event"] == "accepted":
            knew.add((event["node"], slot(task)))
        elif event["event"] == "started" and event.get("checking") is None and (event["node"], slot(task)) in knew:
            yield f"server {event['node']} began batch and step {slot(task)} at {event['ms']} ms, having seen it accepted"


@check("4")
def the_round_ends_as_it_should(run):
    outcome = run.summary["outcome"]
    if outcome == "waiting":
        if run.outages.result_owed or (run.outages.remix_owed and run.round.get("give_up_s", inf) > REMIX_S):
            yield "the round was still waiting, with few enough faults to finish"
        elif not run.summary.get("waited_for"):
            yield "the round was waiting and did not say for whom"
    elif (outcome == "aborted") != run.has_too_few:
        yield f"the round was {outcome} with {len(run.inputs)} inputs"


@check("4")
def no_node_crashes(run):
    yield from (f"a node ended by itself: {crash}" for crash in run.summary.get("crashes", []))
    yield from (f"node {node} {panic}" for node, log in run.logs.items() for panic in panics(log))


@check("L")
def only_liars_are_blamed(run):
    blamed = run.summary["blamed"]
    yield from (f"honest server {server} is blamed" for server in blamed if server not in run.lies)
    if run.record and sorted(blamed) != [entry["server"] for entry in run.record.result["blamed"]]:
        yield "the summary and the record blame different servers"
    for offer in offers(run):
        if offer.author not in run.lies and (accusers := offer.accusers - run.lies.keys()):
            yield f"honest servers {sorted(accusers)} accused honest server {offer.author}"


@check("L")
def two_offers_are_on_the_board_for_each_blame_of_that(run):
    for entry in run.record.result["blamed"] if run.record else []:
        if entry["evidence"]["lie"] == "two-offers":
            task = Task(*map(entry["evidence"]["task"].get, Task._fields))
            signed = offers(run) + run.record.exposures
            if len({o.digest for o in signed if (o.author, o.task) == (entry["server"], task)}) < 2:
                yield f"server {entry['server']} is blamed for two offers, which the board does not have"


def told(run, server):
    return [lie for lie in run.lies[server] if f"told the lie {lie}" in run.logs.get(server, "")]


def is_miscount(run, offer):
    return any(true.task == offer.task and true.blobs[1] != offer.blobs[1] for true in run.record.accepted("output"))


def proof_against(run, server):
    """A lie of this server that honest servers could have proved, if it told one."""
    lies = set(told(run, server))
    own = [offer for offer in offers(run) if offer.author == server and offer.accepted_at is None]
    served = set() if HIDING & run.lies[server].keys() else {offer.task.kind for offer in own}
    if "bad-deal" in lies:
        return "a bad deal"
    if lies.intersection(FALSE_SHUFFLES) and "shuffle" in served:
        return "a false shuffle"
    if "bad-share" in lies and "share" in served:
        return "a false share"
    if "false-tally" in lies and any(is_miscount(run, offer) for offer in own if offer.task.kind in served):
        return "a false tally"
    if any(author == server for author, *_ in offered_twice(run, but=seen_too_late(run))):
        return "two shuffles for one slot"
    if any(server in offer.accusers and offer.accepted_at is not None for offer in offers(run)):
        return "an accusation of an accepted offer"
    if any(server in o.vouchers and len(o.accusers) > run.tolerate and o.task.kind != "output" for o in offers(run)):
        return "a vouch for a false offer"
    return None


@check("L")
def provable_lies_are_named(run):
    for server in run.lies if run.published else []:
        if server not in run.summary["blamed"] and (lie := proof_against(run, server)):
            yield f"server {server} signed {lie} and is not blamed"
