"""What clients sent and got, held against the sealed board."""

from collections import Counter
from collections.abc import Iterator
from typing import Any

from .board import Invalid, fields
from .checks import check
from .rehearsal import DOCUMENTED_TOLERANCE_MS, is_good

CLIENT_GIVES_UP_MS = 60_000
NOT_AUTHENTIC = ("malformed", "not-on-roll", "bad-signature", "bad-point", "bad-proof")
MANGLED = {"width": "malformed", "point": "bad-point", "proof": "bad-proof"}


def ended(run, outcome):
    return (line for line in run.history if line["outcome"] == outcome)


def repeats(values):
    return (value for value, count in Counter(values).items() if count > 1)


@check("R")
def every_request_was_sent_once_and_not_early(run):
    sent = Counter(line["id"] for line in run.history)
    yield from (f"request {id} has {sent[id]} lines of history" for id in run.requests if sent[id] != 1)
    for line in run.history:
        if not run.due_ms(line) - 1 <= line["sent_ms"] <= line["done_ms"]:
            yield f"request {line['id']} has impossible times"
        if line["outcome"] not in ("receipt", "refused", "unknown"):
            yield f"request {line['id']} has the outcome {line['outcome']}"


@check("R")
def only_resends_repeat_bytes(run):
    digests = {line["id"]: line["submission"] for line in run.history}
    for line in run.history:
        origin = run.origin(line)
        if digests.get(origin["id"]) != line["submission"]:
            yield f"resend {line['id']} sent other bytes than request {origin['id']}"
        if is_good(origin) and run.made_by[line["submission"]] is not origin:
            yield f"request {line['id']} has the bytes of an unrelated request"


@check("R")
def the_round_is_the_workloads(run):
    if run.record:
        manifest, times = run.record.manifest, run.record.manifest["times"]
        embargo_ms = round(1000 * run.round.get("reveal_s", 0))
        for name, found, wanted in (
            ("version", manifest["version"], 5),
            ("servers", len(manifest["servers"]), run.round["servers"]),
            ("nodes", len(run.record.keys), run.nodes),
            ("tolerate", manifest["tolerate"], run.tolerate),
            ("members", manifest["members"], run.round["members"]),
            ("window", times["close_ms"] - times["open_ms"], run.window_ms + 1000 * run.round.get("chair_spares_s", 0)),
            ("cutoff, after any close", run.record.planned_cutoff_ms - times["open_ms"], run.first_cutoff_ms),
            ("electors", manifest.get("electors"), run.round.get("electors")),
            ("proxies", manifest.get("proxies"), run.round.get("proxies")),
            ("closing period", times["cutoff_ms"] - times["close_ms"], run.closing_ms),
            ("auto_extend", times.get("auto_extend_ms", 0), round(1000 * run.round.get("auto_extend_s", 0))),
            ("embargo", times.get("reveal_ms", times["cutoff_ms"]) - times["cutoff_ms"], embargo_ms),
            ("strict_secrecy", manifest["strict_secrecy"], run.round.get("strict_secrecy", False)),
            ("comments", manifest["form"]["comments"], run.round.get("comments", "together")),
            ("tolerance", times["tolerance_ms"], DOCUMENTED_TOLERANCE_MS),
            ("assumed_known", manifest["assumed_known"], run.round.get("assumed_known", 0)),
            ("min_inputs", manifest["min_inputs"], run.round.get("min_inputs", 1)),
            ("outcome", run.record.result["outcome"], run.summary["outcome"]),
            ("inputs", run.record.result["inputs"], len(run.inputs)),
        ):
            if found != wanted:
                yield f"the record has {found} for {name}, not {wanted}"


@check("R")
def the_listed_inputs_are_the_boards(run):
    if run.record and sorted(i.digest for i in run.record.inputs) != sorted(i["submission"] for i in run.inputs):
        yield "inputs.jsonl differs from board.log"


@check("1")
def receipts_are_certified_for_the_bytes_sent(run):
    for line in ended(run, "receipt"):
        receipt = line.get("receipt") or Invalid("it is not in the history; do not use --no-receipts")
        flaw = receipt if isinstance(receipt, Invalid) else run.signers.get(receipt[1:])
        if isinstance(flaw, Invalid):
            yield f"the receipt of request {line['id']}: {flaw}"
        elif receipt.digest != line["submission"]:
            yield f"the receipt of request {line['id']} is for other bytes"


@check("1")
def receipts_and_the_record_show_one_board(run):
    board = dict(enumerate(run.record.headers, 1)) if run.record else {}
    for line in ended(run, "receipt"):
        if isinstance(receipt := line.get("receipt"), tuple):
            height = fields(receipt.header).height
            if (board.get(height) if run.record else board.setdefault(height, receipt.header)) != receipt.header:
                yield f"the receipt of request {line['id']} has another block at height {height}"


@check("1")
def receipted_bytes_are_counted(run):
    for line in ended(run, "receipt"):
        if line["submission"] not in run.counted:
            yield f"request {line['id']} has a receipt and is no input"


@check("1")
def refused_bytes_are_never_counted(run):
    for line in ended(run, "refused"):
        if line["submission"] in run.counted:
            yield f"request {line['id']} was refused as {line.get('reason')}, and is an input"


def true_reasons(run, line):
    request = run.origin(line)
    if request["do"] == "mangled":
        return [MANGLED[request["how"]]]
    if request["do"] == "outsider":
        return ["not-an-elector", *["closed"] * (line["done_ms"] >= run.cutoff_ms)]
    if not is_good(request):
        return NOT_AUTHENTIC
    if rival := run.input_of.get(request["member"]):
        return ["already-submitted"] if run.first_sent_ms[rival] <= line["done_ms"] else []
    return ["closed"] if line["done_ms"] >= run.cutoff_ms else []


@check("1")
def refusals_were_true_when_given(run):
    for line in ended(run, "refused"):
        if line.get("reason") not in true_reasons(run, line):
            yield f"request {line['id']} was refused as {line.get('reason')} at {line['done_ms']} ms"


@check("1")
def nothing_late_is_counted(run):
    for digest, request in run.ballots.items():
        if run.first_sent_ms[digest] > run.cutoff_ms + DOCUMENTED_TOLERANCE_MS:
            yield f"request {request['id']}, first sent at {run.first_sent_ms[digest]} ms, is an input"
    if run.record:
        for entry in run.record.inputs:
            if not run.record.manifest["times"]["open_ms"] <= entry.time_ms < run.record.cutoff_ms:
                yield f"the input of member {entry.member} is in a block dated outside the window"


@check("2")
def every_input_is_one_that_its_member_sent(run):
    yield from (f"no client sent the input {digest}" for digest in run.counted if digest not in run.made_by)
    for entry in run.record.inputs if run.record else []:
        if (request := run.ballots.get(entry.digest)) and request["member"] != entry.member:
            yield f"request {request['id']} is on the board under member {entry.member}"


@check("2")
def a_member_has_one_input(run):
    yield from (f"{digest} is an input twice" for digest in repeats(i["submission"] for i in run.inputs))
    yield from (f"member {m} has two inputs" for m in repeats(r["member"] for r in run.ballots.values()))


@check("2")
def only_electors_and_their_own_holders_count(run: Any) -> Iterator[str]:
    if not run.record:
        return
    for entry in run.record.inputs:
        if run.electors is not None and entry.member not in run.electors:
            yield f"member {entry.member} has an input, and is outside the electorate"
        if (request := run.ballots.get(entry.digest)) and entry.is_by_proxy != (request["do"] == "proxy"):
            yield f"the board is wrong about whether request {request['id']} was cast by proxy"
    by_proxy = sum(request["do"] == "proxy" for request in run.ballots.values())
    wanted = by_proxy, None if run.electors is None else len(run.electors)
    if (said := (run.record.result.get("by_proxy", 0), run.record.result.get("electorate"))) != wanted:
        yield f"the result has {said} for the ballots by proxy and the electorate, not {wanted}"


@check("6")
def copies_and_forgeries_are_never_counted(run):
    for line in run.history:
        if not is_good(request := run.origin(line)):
            if line["outcome"] == "receipt" or line["submission"] in run.counted:
                yield f"request {line['id']} ({request['do']}) was taken"
    if run.record:
        yield from (
            f"two inputs have the randomness {r.hex()}" for r in repeats(i.randomness for i in run.record.inputs)
        )


def missed(run):
    """Good requests, sent before the cutoff, of members who have no input."""
    for line in run.history:
        request = run.origin(line)
        if is_good(request) and line["sent_ms"] < run.cutoff_ms and request["member"] not in run.input_of:
            yield line


@check("4")
def no_member_is_kept_out(run):
    for line in missed(run):
        if run.outages.answer_owed(line["sent_ms"], min(run.cutoff_ms, line["sent_ms"] + CLIENT_GIVES_UP_MS)):
            yield f"request {line['id']} was sent at {line['sent_ms']} ms, and its member has no input"


@check("4")
def every_client_gets_an_answer(run):
    """The library's client may try for longer than a minute, but is owed its answer by then."""
    slow = (line for line in run.history if not run.has_browsers and line["done_ms"] - line["sent_ms"] > CLIENT_GIVES_UP_MS)
    for line in [*ended(run, "unknown"), *slow]:
        if run.outages.answer_owed(line["sent_ms"], line["sent_ms"] + CLIENT_GIVES_UP_MS):
            yield f"request {line['id']} ({run.origin(line)['do']}), sent at {line['sent_ms']} ms, got no answer"
