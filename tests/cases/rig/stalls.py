"""Notes when the host stalls. To the nodes that is an outage, and a case must not take their word for it."""

import threading
import time

TICK_S, STALL_S = 0.05, 0.5


class Stalls:
    def __init__(self) -> None:
        self.ticked = time.time()
        self.ends: list[float] = []
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self) -> None:
        while True:
            time.sleep(TICK_S)
            if (now := time.time()) - self.ticked > STALL_S:
                self.ends.append(now)
            self.ticked = now

    def has_ended_near(self, moment: float, within_s: float) -> bool:
        # The caller may have woken before the watcher.
        unnoted = [now] if (now := time.time()) - self.ticked > STALL_S else []
        return any(abs(end - moment) <= within_s for end in unnoted + self.ends)
