"""The anonymity report of a track (4.2)."""

from math import fsum, log2

from .encoding import u32
from .hashing import Stream


def anonymity(layout, coin, tag, first_batch, released_tags=(), splits=None):
    """`released_tags` are those of the track's earlier attempts that were released. `splits` are by tag."""
    splits = splits or {}
    report = _scenarios(layout, coin, tag, first_batch, splits.get(tag))
    for earlier in released_tags:
        leaks = _scenarios(layout, coin, earlier, first_batch, splits.get(earlier))
        for scenario, leaking in zip(report, leaks, strict=True):
            _take_off_leaks(scenario, leaking)
    return report


def _scenarios(layout, coin, tag, first_batch, split):
    known = [(percent, layout.inputs * percent // 100) for percent in (0, 10, 40, 90)]
    known.append((None, min(layout.inputs, layout.assumed_known)))
    stream = Stream("parmix v3 known inputs", coin + tag)
    every = range(layout.batches)
    dealt = list(map(split.parts, split.sizes)) if split else [[layout.dealt(i, j) for j in every] for i in every]
    report = [_scenario(layout, first_batch, percent, K, _unknown_rows(dealt, stream, K)) for percent, K in known]
    if not split:
        return report
    batches = list(zip(split.sizes, dealt, split.assignment(coin, tag), strict=True))
    victim = batches[0][2][0]
    for scenario, (percent, K) in zip(report, known, strict=True):
        scenario["known_order"] = "drawn"
        first, last = range(K + (victim < K)), range(layout.inputs - K, layout.inputs)
        for order, numbers, spared in ("first", first, victim), ("last", last, None):
            U = []
            for batch, parts, inputs in batches:
                stream = Stream("parmix v3 known inputs", coin + tag + u32(batch))
                U += _unknown_rows([parts], stream, sum(number in numbers and number != spared for number in inputs))
            timed = _scenario(layout, first_batch, percent, K, U)
            if timed["worst_sender_entropy_bits"] < scenario["worst_sender_entropy_bits"] - 1e-6:
                scenario.update(timed, known_order=order)
    return report


def _take_off_leaks(scenario, leaking):
    def with_unknowns(figures):
        return [batch for batch in figures["batches"] if batch["unknown_outputs"] > 0]

    def take_off(figures, field, leaking_figures):
        ideal = leaking["ideal_entropy_bits"]
        leak = ideal - min([ideal, *(one[field] for one in leaking_figures)])
        figures[field] = max(0.0, figures[field] - leak)

    take_off(scenario, "worst_sender_entropy_bits", [leaking])
    for batch in with_unknowns(scenario):
        take_off(batch, "entropy_bits", with_unknowns(leaking))
        take_off(batch, "min_entropy_bits", with_unknowns(leaking))
        batch["effective_set"] = 2 ** batch["entropy_bits"]


def _unknown_rows(dealt, stream, wanted):
    words, left, U = stream.words(), sum(map(sum, dealt)), list(map(list, dealt))
    for row in U:
        for j in range(len(row)):
            for _ in range(row[j]):
                if next(words) * left >> 32 < wanted:
                    row[j] -= 1
                    wanted -= 1
                left -= 1
    return U


def _scenario(layout, first_batch, percent, K, U):
    every, firsts = range(layout.batches), range(len(U))
    R, C = [sum(row) for row in U], [sum(row[j] for row in U) for j in every]
    S = {(i, j): log2(R[i] * C[j] / U[i][j]) for i in firsts for j in every if U[i][j] > 0}

    def batch(j):
        entropy = fsum(U[i][j] / C[j] * S[i, j] for i in firsts if (i, j) in S)
        return {
            "batch": first_batch + j,
            "outputs": layout.size(j),
            "unknown_outputs": C[j],
            "entropy_bits": entropy,
            "min_entropy_bits": min((S[i, j] for i in firsts if (i, j) in S), default=0.0),
            "effective_set": 2**entropy if C[j] else 0.0,
        }

    senders = [fsum(U[i][j] / R[i] * S[i, j] for j in every if (i, j) in S) for i in firsts if R[i] > 0]
    return {
        "known_percent": percent,
        "known_inputs": K,
        "ideal_entropy_bits": log2(max(1, layout.inputs - K)),
        "worst_sender_entropy_bits": min(senders, default=0.0),
        "batches": [batch(j) for j in every],
    }
