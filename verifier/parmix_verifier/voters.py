"""A round's own electorate (6.3), and its proxies (6.5)."""

import re
from bisect import bisect_right
from collections import Counter
from itertools import accumulate
from typing import Any

from .errors import require

BY_PROXY = 2**31


class Voters:
    """Those of a valid manifest that has so many `slots`."""

    def __init__(self, m: dict[str, Any], slots: int) -> None:
        self.has_own, self._ends = "electors" in m, [0, slots]
        if self.has_own:
            text = m["electors"]["slots"]
            is_written = len(text) <= 2**22 and re.fullmatch(r"(0|[1-9][0-9]{0,9})( [1-9][0-9]{0,9})+", text)
            require(is_written and text.count(" ") % 2 == 1, "the electorate's slots are not in their one form")
            self._ends = list(accumulate(map(int, text.split(" "))))
            require(self._ends[-1] <= slots, "the electorate has a slot that the register lacks")
        lengths = (end - start for start, end in zip(self._ends[::2], self._ends[1::2], strict=True))
        self._before = [0, *accumulate(lengths)]
        require(not self.has_own or self._before[-1] == m["electors"]["members"], "the electorate is miscounted")
        self.new_codes_in_crowd = slots
        if self.has_own:
            allowed = m["issuing"]["reissues"] + m["issuing"]["late_members"]
            self.new_codes_in_crowd = max(10, -(-allowed * self._before[-1] // max(1, m["members"])))

        held = m.get("proxies", {}).get("held", [])
        require(all(len(pair) == 2 for pair in held), "a proxy is no pair")
        self.holders: dict[int, int] = dict(held)
        if "proxies" in m:
            givers = [member for member, _ in held]
            require(held and givers == sorted(self.holders) and slots <= BY_PROXY, "the proxies are out of order")
            require(all(member in self for member in givers), "a proxy is of no elector")
            counts = Counter(self.holders.values())
            require(max(counts) < slots and not counts.keys() & self.holders.keys(), "a holder cannot hold a proxy")
            require(max(counts.values()) <= m["proxies"]["most_each"], "a holder has too many proxies")

    def __contains__(self, slot: int) -> bool:
        return bisect_right(self._ends, slot) % 2 == 1

    def below(self, slot: int) -> int:
        """How many electors have a lower slot."""
        passed = bisect_right(self._ends, slot)
        return self._before[passed // 2] + (slot - self._ends[passed - 1] if passed % 2 else 0)

    def member_and_signer(self, named: int) -> tuple[int, int]:
        holder = self.holders.get(named - BY_PROXY)
        return (named, named) if holder is None else (named - BY_PROXY, holder)
