"""The result, and agreement with the stored one (4.2)."""

from collections import Counter

from .anonymity import anonymity
from .errors import require
from .tally import tally


def result_of(state, outcome, counts):
    """`counts` has the counted rows of each track that is published."""
    result = {"round": state.manifest.round.hex(), "inputs": len(state.inputs)}
    if by_proxy := sum(state.turnout.by_proxy):
        result["by_proxy"] = by_proxy
    if state.manifest.voters.has_own:
        result["electorate"] = sum(state.roll.electorates())
    if state.manifest.constituencies.are_listed:
        result["constituencies"] = _constituencies(state.turnout, state.roll.electorates())
    if outcome.ending == "published":
        result |= _published(state, outcome.mixes, counts)
    else:
        result["outcome"], result["reason"] = "aborted", outcome.ending
        result["requests"] = [{"server": s, "reason": reason} for s, reason in sorted(state.requests.items())]
    result["blamed"] = [{"server": s, "evidence": outcome.blamed[s]} for s in sorted(outcome.blamed)]
    if state.extensions:
        result["extensions"] = state.extensions
    if state.roll.is_changed():
        result["changes"] = _changes(state.roll, state.inputs_with_new_keys)
    if outcome.remixes:
        result["remixes"] = outcome.remixes
    return result


def _constituencies(turnout, electorates):
    return [
        {
            "electorate": electorate,
            "inputs": turnout.inputs[c],
            "late_inputs": turnout.inputs[c] - turnout.counts[c] - turnout.by_proxy[c],
            "short": turnout.is_short(c),
        }
        for c, electorate in enumerate(electorates)
    ]


def _changes(roll, inputs):
    changes = {"reissued": roll.reissues, "added": len(roll.added_slots()), "revoked": len(roll.revoked_slots())}
    return changes | {"inputs": inputs} | ({"on_paper": len(roll.on_paper)} if roll.on_paper else {})


def _published(state, mixes, counts):
    form, electorates = state.manifest.form, state.roll.electorates()
    reports = {mix.track: _report(mix, counts[mix.track]) for mix in mixes}
    common = [track for track in reports if track.kind == form.common.kind]
    local = {track.constituencies[0]: track for track in reports if track.kind == "local"}
    together = Counter()
    for track in common:
        together.update(counts[track])

    result = {
        "outcome": "published",
        "tracks": list(dict.fromkeys(track.kind for track in reports)),
        "coin": mixes[0].coin.hex(),
        "tally": tally(form.common.form, together),
        "anonymity": reports[min(common, key=lambda track: track.layout.inputs)]["anonymity"],
    }
    if state.manifest.constituencies.are_listed:
        result["by_track"] = [_published_track(track, reports[track]) for track in common] + [
            _published_track(local[c], reports[local[c]]) if c in local else _aborted_track(c, state.turnout)
            for c in form.local
        ]
    if mixes[-1].track.kind == "comments":
        result["comments"] = reports[mixes[-1].track]

    weighting, by_bloc = state.manifest.weighting, []
    for bloc in weighting.blocs if weighting else []:
        own = sum((counts[track] for track in common if track.constituencies[0] in bloc.constituencies), Counter())
        by_bloc.append((tally(form.common.form, own), sum(electorates[c] for c in bloc.constituencies)))
    declarations = _declarations(state, None, form.common.form, result["tally"], sum(electorates), weighting, by_bloc)
    for c, track in local.items():
        of_track = _declarations(state, c, track.form, reports[track]["tally"], electorates[c])
        declarations += [{"constituency": c, **declaration} for declaration in of_track]
    if declarations:
        result["declarations"] = declarations
    return result


def _report(mix, counts):
    released = [earlier.tag for earlier in mix.earlier if earlier.is_released]
    splits = {attempt.tag: attempt.split for attempt in (*mix.earlier, mix)}
    return {
        "tally": tally(mix.track.form, counts),
        "anonymity": anonymity(mix.layout, mix.coin, mix.tag, mix.batches.start, released, splits),
    }


def _published_track(track, report):
    named = {"track": track.kind, "constituencies": track.constituencies, "inputs": track.layout.inputs}
    return named | {"outcome": "published", **report}


def _aborted_track(constituency, turnout):
    named = {"track": "local", "constituencies": [constituency], "inputs": turnout.inputs[constituency]}
    return named | {"outcome": "aborted", "reason": "too-few-inputs"}


def _declarations(state, constituency, form, counted, electorate, *weighed):
    rules = {number: one.rule for number, one in enumerate(form.questions) if one.rule}
    return [rule.declare(n, counted, electorate, state.withdrawn[constituency, n], *weighed) for n, rule in rules.items()]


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
