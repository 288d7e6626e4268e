"""The times to which servers may move the cutoff by themselves (docs/spec-closing.md, the allowance)."""

PERIODS = [first << doublings for doublings in range(22) for first in (2, 3)]


def ladder(base_ms: int, closing_ms: int, allowance_ms: int) -> list[int]:
    """The rungs in order. The last is the top. No rehearsal comes near its latest cutoff."""
    top_ms = base_ms + allowance_ms - 1
    steps = (base_ms + periods * closing_ms + 1 for periods in PERIODS)
    return [*(step for step in steps if step < top_ms), top_ms] if allowance_ms else []


def ladders(first_ms: int, cutoffs_ms: list[int], closing_ms: int, allowance_ms: int) -> list[tuple[int, list[int]]]:
    """The base and the rungs before each of these extensions, and after the last. One by hand starts them afresh."""
    found = [(first_ms, ladder(first_ms, closing_ms, allowance_ms))]
    for cutoff_ms in cutoffs_ms:
        is_rung = cutoff_ms in found[-1][1]
        found.append(found[-1] if is_rung else (cutoff_ms, ladder(cutoff_ms, closing_ms, allowance_ms)))
    return found
