"""The result, its anonymity report, and agreement with the stored one (4.2)."""

from math import fsum, log2

from .encoding import u32
from .errors import require
from .hashing import Stream
from .tally import tally


def anonymity(layout, coin, tag, first_batch, released_tags=()):
    """`released_tags` are those of the track's earlier attempts that were released."""
    report = _scenarios(layout, coin, tag, first_batch)
    for earlier in released_tags:
        for scenario, leaking in zip(report, _scenarios(layout, coin, earlier, first_batch), strict=True):
            _take_off_leaks(scenario, leaking)
    return report


def _scenarios(layout, coin, tag, first_batch):
    known = [(percent, layout.inputs * percent // 100) for percent in (0, 10, 40, 90)]
    known.append((None, min(layout.inputs, layout.assumed_known)))
    stream = Stream("parmix v3 known inputs", coin + tag)
    return [_scenario(layout, first_batch, percent, K, _unknown_rows(layout, stream, K)) for percent, K in known]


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


def _unknown_rows(layout, stream, wanted):
    words, left = stream.words(), layout.inputs
    U = [[layout.dealt(i, j) for j in range(layout.batches)] for i in range(layout.batches)]
    for row in U:
        for j in range(layout.batches):
            for _ in range(row[j]):
                if next(words) * left >> 32 < wanted:
                    row[j] -= 1
                    wanted -= 1
                left -= 1
    return U


def _scenario(layout, first_batch, percent, K, U):
    every = range(layout.batches)
    R, C = [sum(row) for row in U], [sum(row[j] for row in U) for j in every]
    S = {(i, j): log2(R[i] * C[j] / U[i][j]) for i in every for j in every if U[i][j] > 0}

    def batch(j):
        entropy = fsum(U[i][j] / C[j] * S[i, j] for i in every if (i, j) in S)
        return {
            "batch": first_batch + j,
            "outputs": layout.size(j),
            "unknown_outputs": C[j],
            "entropy_bits": entropy,
            "min_entropy_bits": min((S[i, j] for i in every if (i, j) in S), default=0.0),
            "effective_set": 2**entropy if C[j] else 0.0,
        }

    senders = [fsum(U[i][j] / R[i] * S[i, j] for j in every if (i, j) in S) for i in every if R[i] > 0]
    return {
        "known_percent": percent,
        "known_inputs": K,
        "ideal_entropy_bits": log2(max(1, layout.inputs - K)),
        "worst_sender_entropy_bits": min(senders, default=0.0),
        "batches": [batch(j) for j in every],
    }


def result_of(state, outcome, count):
    """`count(mix)` counts the rows of a track that is published."""

    def report(mix):
        released = [earlier.tag for earlier in mix.earlier if earlier.is_released]
        return {
            "tally": tally(mix.track.form, count(mix)),
            "anonymity": anonymity(mix.layout, mix.coin, mix.tag, mix.batches.start, released),
        }

    result = {"round": state.manifest.round.hex(), "inputs": len(state.inputs)}
    if outcome.ending == "published":
        first, *others = outcome.mixes
        result |= {"outcome": "published", "tracks": [mix.track.name for mix in outcome.mixes], **report(first)}
        result |= {mix.track.name: report(mix) for mix in others}
    else:
        result["outcome"], result["reason"] = "aborted", outcome.ending
        result["requests"] = [{"server": s, "reason": reason} for s, reason in sorted(state.requests.items())]
    result["blamed"] = [{"server": s, "evidence": outcome.blamed[s]} for s in sorted(outcome.blamed)]
    if state.extensions:
        result["extensions"] = state.extensions
    if state.roll.is_changed():
        result["changes"] = state.roll.counts() | {"inputs": state.inputs_with_new_keys}
    if outcome.remixes:
        result["remixes"] = outcome.remixes
    return result


def check_agrees(stored, computed, place="result"):
    """The real numbers are the `float`s of `computed`."""
    if type(computed) is float:
        slack = 1e-9 * max(1, abs(computed))
        close = type(stored) in (int, float) and computed - slack <= stored <= computed + slack
        require(close, f"{place} should be {computed}")
    elif type(computed) is dict:
        same = type(stored) is dict and stored.keys() == computed.keys()
        require(same, f"{place} should have exactly the fields {', '.join(computed)}")
        for name, value in computed.items():
            check_agrees(stored[name], value, f"{place}.{name}")
    elif type(computed) is list:
        require(type(stored) is list and len(stored) == len(computed), f"{place} should have {len(computed)} items")
        for i, value in enumerate(computed):
            check_agrees(stored[i], value, f"{place}[{i}]")
    else:
        require(type(stored) is type(computed) and stored == computed, f"{place} should be {computed!a}")
