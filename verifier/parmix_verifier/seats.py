"""Reserved seats (4.5)."""

from typing import Any


class Seats:
    """The seats of an election in which only the options `able` can win."""

    def __init__(self, seats: int, reserved: list[dict[str, Any]], able: set[int]) -> None:
        self.total, self.able = seats, able
        self.categories = [(set(one["options"]), min(one["seats"], len(able & set(one["options"])))) for one in reserved]
        self.open = seats - sum(kept for _, kept in self.categories)

    def filled(self, options: set[int]) -> int:
        """The most seats that these options can fill."""
        return min(len(options), self.open + sum(min(kept, len(options & members)) for members, kept in self.categories))

    def adds(self, option: int, others: set[int]) -> bool:
        return self.filled(others | {option}) > self.filled(others - {option})
