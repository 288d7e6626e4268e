"""What came out, held against the ballots that went in."""

from collections import Counter
from functools import lru_cache
from math import isclose, isqrt, log2, sqrt
from struct import pack

from .checks import check

SPOILED = None


def content(line):
    if line.get("spoiled") or line.get("do") == "garbage":
        return SPOILED
    return tuple(map(tuple, line.get("choices", []))), line.get("comment", "")


def cast(run):
    """Every receipted ballot, and those without an answer if and only if they are on the board."""
    receipted = {line["submission"] for line in run.history if line["outcome"] == "receipt"}
    return Counter(content(run.made_by[digest]) for digest in receipted | run.ballots.keys())


def encoder(settings):
    """The width, and the function from a ballot to its plaintext (docs/spec.md, 3.4)."""

    @lru_cache(maxsize=None)
    def prefix(choices):
        bits = "1"
        for question, answer in zip(settings.get("questions", []), choices, strict=True):
            options, most = question["options"], question["max"]
            slot = options.bit_length()
            if most > 1 and not question.get("ranked") and options <= most * slot:
                bits += "".join("01"[option in answer] for option in range(options))
            else:
                bits += "".join(f"{option + 1:0{slot}b}" for option in answer).ljust(most * slot, "0")
        length = -(-len(bits) // 8)
        return int(bits.ljust(8 * length, "0"), 2).to_bytes(length, "big")

    width = -(-(len(prefix(((),) * len(settings.get("questions", [])))) + settings.get("comment_bytes", 0)) // 30)
    return width, lambda choices, comment: (prefix(choices) + comment.encode()).ljust(30 * width, b"\xff")


def batch_sizes(run):
    manifest, inputs = run.record.manifest, len(run.inputs)
    fit = isqrt(max(0, inputs - manifest["assumed_known"]) // manifest["min_cell"])
    batches = max(1, min(manifest["batches"], fit))
    return [inputs // batches + (batch < inputs % batches) for batch in range(batches)]


@check("2")
def outputs_are_the_multiset_behind_the_receipts(run):
    wanted, found = cast(run) if run.published else Counter(), Counter(map(content, run.outputs))
    yield from (f"missing from the output: {ballot!r}" for ballot in (wanted - found).elements())
    yield from (f"added to the output: {ballot!r}" for ballot in (found - wanted).elements())


@check("2")
def the_records_plaintexts_are_those_ballots(run):
    if not run.published:
        return
    width, encode = encoder(run.round)
    rows = Counter()
    for offer in run.record.accepted("output"):
        blob = bytearray(run.record.blob(offer.blobs[0]))
        del blob[::32], blob[30::31]
        rows.update(bytes(blob[at : at + 30 * width]) for at in range(0, len(blob), 30 * width))
    ballots = cast(run)
    spoiled = ballots.pop(SPOILED, 0)
    wanted = Counter({encode(*ballot): count for ballot, count in ballots.items()})
    missing, others = (wanted - rows).total(), (rows - wanted).total()
    if missing or others != spoiled:
        yield f"the record lacks {missing} ballots, and has {others} other rows for {spoiled} spoiled inputs"


def tally_of(settings, ballots):
    wanted = {"spoiled": ballots.pop(SPOILED, 0), "ballots": ballots.total(), "questions": []}
    wanted["comments"] = sum(count for (_, comment), count in ballots.items() if comment)
    for number, question in enumerate(settings.get("questions", [])):
        answers = Counter(choices[number] for choices, _ in ballots.elements())
        tally = {"blank": answers.pop((), 0), "counts": [0] * question["options"]}
        for answer, count in answers.items():
            for option in answer[:1] if question.get("ranked") else answer:
                tally["counts"][option] += count
        if question.get("ranked"):
            tally["rankings"] = [[list(answer), count] for answer, count in sorted(answers.items())]
        wanted["questions"].append(tally)
    return wanted


@check("2")
def the_tally_counts_those_ballots(run):
    wanted = tally_of(run.round, cast(run)) if run.published else {}
    yield from (f"the tally's {name} are wrong" for name in wanted if run.record.result["tally"][name] != wanted[name])


def tally_bytes(tally):
    """The bytes of docs/spec.md, 3.8."""
    data = pack("<III", tally["ballots"], tally["spoiled"], tally["comments"])
    for question in tally["questions"]:
        data += pack(f"<{1 + len(question['counts'])}I", question["blank"], *question["counts"])
        if "rankings" in question:
            data += pack("<I", len(question["rankings"]))
            data += b"".join(pack(f"<I{len(rank)}HI", len(rank), *rank, n) for rank, n in question["rankings"])
    return data


@check("2")
def each_accepted_tally_counts_its_batch(run):
    for offer in run.record.accepted("output") if run.published else []:
        ballots = Counter(content(line) for line in run.outputs if line["batch"] == offer.task.batch)
        if run.record.blob(offer.blobs[1]) != tally_bytes(tally_of(run.round, ballots)):
            yield f"the tally that server {offer.author} gave for batch {offer.task.batch} is false"


@check("6")
def batches_are_even_and_hold_no_dummies(run):
    if run.published:
        wanted = Counter(dict(enumerate(batch_sizes(run))))
        for name, rows in (("inputs", run.inputs), ("outputs", run.outputs)):
            if Counter(row["batch"] for row in rows) != wanted:
                yield f"the {name} are not in batches of {list(wanted.values())}"


@check("6")
def arrival_does_not_decide_the_batch(run):
    if run.published and len(run.inputs) > 1:
        sizes, pairs = batch_sizes(run), len(run.inputs) - 1
        batches = [run.counted.get(entry.digest) for entry in run.record.inputs]
        together = sum(first == second for first, second in zip(batches, batches[1:]))
        expected = sum(size * (size - 1) for size in sizes) / (pairs + 1)
        # Eight standard deviations or more, so that chance never fails a run.
        if abs(together - expected) > 8 * sqrt(expected) + 8:
            yield f"{together} neighbours on the board share a batch, where chance gives {expected:.0f}"


def differences(found, wanted, where):
    for name, value in wanted.items():
        if name not in found or not isclose(found[name], value, rel_tol=1e-9, abs_tol=1e-9):
            yield f"{where} has {found.get(name)} for {name}, not {value}"


def unknown_flows(run):
    """U[i][j] of docs/spec.md, 4.2, for the workload's known inputs."""
    sizes = batch_sizes(run)
    sources = (batch for batch, size in enumerate(sizes) for _ in range(size))
    flows = Counter((source, row % len(sizes)) for row, source in enumerate(sources))
    came_out_in = {line.get("comment"): line["batch"] for line in run.outputs}
    for digest, request in run.ballots.items():
        if request.get("known"):
            flows[run.counted[digest], came_out_in.get(request["comment"])] -= 1
    return sizes, flows


@check("5")
def the_exact_report_matches_the_known_inputs_paths(run):
    if not run.published:
        return
    sizes, flows = unknown_flows(run)
    if min(flows.values()) < 0:
        yield "known inputs took paths that the distribution does not have"
        return
    flows, sent, received = +flows, Counter(), Counter()
    for (source, target), count in flows.items():
        sent[source] += count
        received[target] += count
    bits = {(i, j): log2(sent[i] * received[j] / count) for (i, j), count in flows.items()}
    senders = [sum(flows[i, j] / sent[i] * bits[i, j] for j in received if (i, j) in bits) for i in sent]
    yield from differences(run.anonymity, {"worst_sender_entropy_bits": min(senders, default=0)}, "the report")
    if len(run.anonymity["batches"]) != len(sizes):
        yield "the report does not list every batch"
    for j, (found, size) in enumerate(zip(run.anonymity["batches"], sizes)):
        cells = [(i, j) for i in sent if (i, j) in bits]
        wanted = {
            "batch": j,
            "outputs": size,
            "unknown_outputs": received[j],
            "entropy_bits": sum(flows[cell] / received[j] * bits[cell] for cell in cells),
            "min_entropy_bits": min((bits[cell] for cell in cells), default=0),
        }
        yield from differences(found, wanted, f"batch {j}")


@check("5")
def the_result_reports_each_batch_under_five_scenarios(run):
    if not run.published:
        return
    scenarios, inputs = run.record.result["anonymity"], len(run.inputs)
    if [scenario["known_percent"] for scenario in scenarios] != [0, 10, 40, 90, None]:
        yield "the result does not have the five scenarios"
    for scenario in scenarios:
        percent, batches = scenario["known_percent"], scenario["batches"]
        known = min(inputs, run.round.get("assumed_known", 0)) if percent is None else inputs * percent // 100
        ideal = log2(max(1, inputs - known))
        yield from differences(scenario, {"known_inputs": known, "ideal_entropy_bits": ideal}, f"scenario {percent}")
        if [batch["outputs"] for batch in batches] != batch_sizes(run):
            yield f"scenario {percent} does not list every batch"
        if sum(batch["unknown_outputs"] for batch in batches) != inputs - known:
            yield f"scenario {percent} has the wrong number of unknown outputs"
        if not all(b["min_entropy_bits"] - 1e-9 <= b["entropy_bits"] <= ideal + 1e-9 for b in batches):
            yield f"scenario {percent} claims an impossible entropy"
