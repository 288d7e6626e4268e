"""One address calls four nodes' board ports, names the round, and says no more. Those nodes restart in turn, for half a second each."""

import select
import time

from rig import promise
from rig.strangers import Rehearsal, stranger, wait_until

RESTARTED = (10, 9, 8, 7)
HANDSHAKES = 256


def hold_handshakes(node, round_id):
    """A node gives each handshake 2 s. This renews them all at once, just before that."""
    held, poll = {}, select.epoll()

    def name_round(plain):
        try:
            plain.send(round_id)
        except OSError:
            return plain.close()
        held[plain.fileno()] = plain
        poll.register(plain, select.EPOLLIN)

    while time.time() < run.cutoff:
        renew_at, old = time.time() + 1.85, [held.pop(descriptor) for descriptor in list(held)]
        for plain in old:
            poll.unregister(plain)
        for first in range(0, len(old), 64):
            # Connecting is the slow part, so it comes before any place is given up.
            waiting = [node.dial(stranger(0), "board") for _ in range(120)]
            time.sleep(0.003)
            for plain in old[first : first + 64]:
                plain.close()
                name_round(waiting.pop())
            for plain in waiting:
                name_round(plain)
        while time.time() < renew_at:
            is_full = len(held) >= HANDSHAKES
            for refused, _ in poll.poll(0.002 if is_full else 0, 1024):
                held.pop(refused).close()
            for _ in range(30 if len(held) < HANDSHAKES else 0):
                name_round(node.dial(stranger(0), "board"))


faults = [{"after": "open", "at_ms": 4000 + 6000 * turn, "server": node, "do": "kill", "for_ms": 500} for turn, node in enumerate(RESTARTED)]
run = Rehearsal("-n 1200 --window-s 60 --steady --tidy --give-up-s 120", faults)
wait_until(run.open)
round_id = bytes.fromhex(run.nodes[0].status()["round"])
for number in RESTARTED:
    run.beside(hold_handshakes, run.nodes[number], round_id)
absences = []
for second in range(3, 60, 3):
    wait_until(run.open + second)
    absences += run.nodes[0].status()["absent"]
slowest_ms = run.finish()["receipt_ms"]["max"]
promise(run.lost()[1] == 0, "timely ballots were lost")
promise(slowest_ms <= 5000, f"a receipt took {slowest_ms} ms")
promise(all(absences.count(node) < 3 for node in absences), f"links stayed down: node 0 missed {absences}, in looks 3 s apart")
