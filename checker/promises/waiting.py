"""How servers put the cutoff off by themselves (docs/spec-closing.md, waiting)."""

STEP_MS = 5000
# After trouble, pages get as long again to come back, up to this.
LONGEST_RETURN_MS = 30_000


def is_waiting(first_ms: int, cutoff_ms: int) -> bool:
    """Whether servers chose this cutoff to wait for ballots. `first_ms` is the manifest's."""
    return (cutoff_ms - first_ms) % 1000 == 1


def bases(first_ms: int, cutoffs_ms: list[int]) -> list[int]:
    """The cutoff without waiting, before each of these extensions and after the last. The allowance runs from it."""
    found = [first_ms]
    for cutoff_ms in cutoffs_ms:
        found.append(found[-1] if is_waiting(first_ms, cutoff_ms) else cutoff_ms)
    return found


def steps(base_ms: int, allowance_ms: int) -> range:
    """The times to which servers may wait."""
    return range(base_ms + STEP_MS + 1, base_ms + allowance_ms, STEP_MS)


def back_ms(start: float, end: float) -> float:
    """By when pages have had their time to come back, after trouble between these times."""
    return end + min(end - start, LONGEST_RETURN_MS)
