"""What came out, held against the ballots that went in."""

from collections import Counter
from functools import lru_cache
from math import isclose, log2, sqrt
from struct import pack

from .checks import check, everywhere
from .tracks import COMMON, published_tracks, settings_of

SPOILED = None


def content(line):
    if line.get("spoiled") or line.get("do") == "garbage":
        return SPOILED
    return tuple(map(tuple, line.get("choices", line.get("local", [])))), line.get("comment", "")


def cast_in(run, track):
    return Counter(track.part(ballot) for number in track.constituencies for ballot in run.cast.get(number, []))


def outputs_of(run, track):
    return (offer for offer in run.record.accepted("output") if offer.task.batch in track.sizes)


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


@check("2")
def outputs_are_the_multiset_behind_the_receipts(run):
    wanted = Counter((track.key, part) for track in published_tracks(run) for part in cast_in(run, track).elements())
    found = Counter((key, content(line)) for key, lines in run.outputs_by_track.items() for line in lines)
    yield from (f"missing from the output: {ballot!r}" for ballot in (wanted - found).elements())
    yield from (f"added to the output: {ballot!r}" for ballot in (found - wanted).elements())


@everywhere("2")
def the_records_plaintexts_are_those_ballots(run):
    for track in published_tracks(run):
        width, encode = encoder(track.settings)
        rows = Counter()
        for offer in outputs_of(run, track):
            rows.update(run.record.rows(offer, width))
        ballots = cast_in(run, track)
        spoiled = ballots.pop(SPOILED, 0)
        wanted = Counter({encode(*ballot): count for ballot, count in ballots.items()})
        missing, others = (wanted - rows).total(), (rows - wanted).total()
        if missing or others != spoiled:
            yield f"the record lacks {missing} of {track}, and has {others} other rows for {spoiled} spoiled inputs"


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


def common_tally(run):
    common = [track for track in published_tracks(run) if track.name in COMMON]
    ballots = sum((cast_in(run, track) for track in common), Counter())
    return tally_of(settings_of(run.record.manifest["form"]["questions"]), ballots)


@everywhere("2")
def the_tally_counts_those_ballots(run):
    for track in published_tracks(run):
        wanted, found = tally_of(track.settings, cast_in(run, track)), track.result(run).get("tally", {})
        yield from (f"the tally of {track} has the wrong {name}" for name in wanted if found.get(name) != wanted[name])
    if run.published and run.record.result.get("tally") != common_tally(run):
        yield "the tally of the common questions is not that of all ballots together"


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
    for track in published_tracks(run):
        for offer in outputs_of(run, track):
            ballots = Counter(content(line) for line in track.lines(run) if line["batch"] == offer.task.batch)
            if run.record.blob(offer.blobs[1]) != tally_bytes(tally_of(track.settings, ballots)):
                yield f"the tally that server {offer.author} gave for batch {offer.task.batch} is false"


@check("6")
def batches_are_even_and_hold_no_dummies(run):
    for track in published_tracks(run):
        entered, left = track.entered(run).values(), (line["batch"] for line in track.lines(run))
        for name, batches, sizes in (("inputs", entered, track.first_sizes), ("outputs", left, track.sizes)):
            if Counter(batches) != Counter(sizes):
                yield f"the {name} of {track} are not in the batches {sizes}"


@check("6")
def arrival_does_not_decide_the_batch(run):
    for track in published_tracks(run):
        entered = list(track.entered(run).values())
        sides = [(entered, track.first_sizes)]
        if track.first_sizes != track.sizes:
            # It may matter on which side of the early seal an input came, and nothing else may.
            early = sum(one.time_ms < run.record.manifest["times"]["early_seal_ms"] for one in run.record.inputs)
            sides = [(side, Counter(side)) for side in (entered[:early], entered[early:]) if side]
        for batches, sizes in sides:
            together = sum(first == second for first, second in zip(batches, batches[1:]))
            expected = sum(size * (size - 1) for size in sizes.values()) / len(batches)
            # Eight standard deviations or more, so that chance never fails a run.
            if abs(together - expected) > 8 * sqrt(expected) + 8:
                yield f"{together} neighbours on the board share a batch, where chance gives {expected:.0f}"


def differences(found, wanted, where, at_most=False):
    """With `at_most`, a figure in bits may be less than is wanted."""
    for name, value in wanted.items():
        if at_most and name.endswith("_bits") and 0 <= found.get(name, -1) <= value:
            continue
        if name not in found or not isclose(found[name], value, rel_tol=1e-9, abs_tol=1e-9):
            yield f"{where} has {found.get(name)} for {name}, not {value}"


def track_of_the_known(run):
    """The track that has the comments, or the largest such. Of equals, it is the one that the report names."""
    tracks = [track for track in published_tracks(run) if track.name in ("ballots", "comments")]
    named = {batch["batch"] for batch in run.anonymity["batches"]}
    return max(tracks, key=lambda track: (track.inputs, named == track.sizes.keys()))


def unknown_flows(run, track):
    """U[i][j] of docs/spec.md, 4.2, for the workload's known inputs."""
    sizes, batch_of = track.sizes, track.entered(run)
    sources = (batch for batch, size in track.first_sizes.items() for _ in range(size))
    flows = Counter((source, min(sizes) + row % len(sizes)) for row, source in enumerate(sources))
    came_out_in = {line.get("comment"): line["batch"] for line in track.lines(run)}
    for digest, request in run.ballots.items():
        if request.get("known") and digest in batch_of:
            flows[batch_of[digest], came_out_in.get(request["comment"])] -= 1
    return sizes, flows


@check("5")
def the_exact_report_matches_the_known_inputs_paths(run):
    if not run.published:
        return
    track = track_of_the_known(run)
    sizes, flows = unknown_flows(run, track)
    if min(flows.values()) < 0:
        yield "known inputs took paths that the distribution does not have"
        return
    flows, sent, received = +flows, Counter(), Counter()
    for (source, target), count in flows.items():
        sent[source] += count
        received[target] += count
    bits = {(i, j): log2(sent[i] * received[j] / count) for (i, j), count in flows.items()}
    senders = [sum(flows[i, j] / sent[i] * bits[i, j] for j in received if (i, j) in bits) for i in sent]
    # The report takes off what an earlier attempt leaked, and the paths through that attempt are lost with it.
    opened = (remix for remix in run.record.result.get("remixes", []) if remix["decrypted"])
    leaked = any((remix["track"], tuple(remix.get("constituencies", [0]))) == track.key for remix in opened)
    yield from differences(run.anonymity, {"worst_sender_entropy_bits": min(senders, default=0)}, "the report", leaked)
    if len(run.anonymity["batches"]) != len(sizes):
        yield "the report does not list every batch"
    for found, (j, size) in zip(run.anonymity["batches"], sizes.items()):
        cells = [(i, j) for i in sent if (i, j) in bits]
        wanted = {
            "batch": j,
            "outputs": size,
            "unknown_outputs": received[j],
            "entropy_bits": sum(flows[cell] / received[j] * bits[cell] for cell in cells),
            "min_entropy_bits": min((bits[cell] for cell in cells), default=0),
        }
        yield from differences(found, wanted, f"batch {j}", leaked)


@everywhere("5")
def the_result_reports_each_batch_under_five_scenarios(run):
    for track in published_tracks(run):
        yield from (f"{track}: {flaw}" for flaw in flaws_of_report(run, track))
    if common := [track for track in published_tracks(run) if track.name in COMMON]:
        smallest = min(common, key=lambda track: track.inputs)
        if run.record.result.get("anonymity") != smallest.result(run).get("anonymity"):
            yield "the round's anonymity is not that of its smallest common track"


def flaws_of_report(run, track):
    scenarios, inputs = track.result(run).get("anonymity", []), track.inputs
    if [scenario["known_percent"] for scenario in scenarios] != [0, 10, 40, 90, None]:
        yield "the result does not have the five scenarios"
    for scenario in scenarios:
        percent, batches = scenario["known_percent"], scenario["batches"]
        known = min(inputs, track.known) if percent is None else inputs * percent // 100
        ideal = log2(max(1, inputs - known))
        yield from differences(scenario, {"known_inputs": known, "ideal_entropy_bits": ideal}, f"scenario {percent}")
        if [(batch["batch"], batch["outputs"]) for batch in batches] != list(track.sizes.items()):
            yield f"scenario {percent} does not list every batch"
        if sum(batch["unknown_outputs"] for batch in batches) != inputs - known:
            yield f"scenario {percent} has the wrong number of unknown outputs"
        if not all(b["min_entropy_bits"] - 1e-9 <= b["entropy_bits"] <= ideal + 1e-9 for b in batches):
            yield f"scenario {percent} claims an impossible entropy"
