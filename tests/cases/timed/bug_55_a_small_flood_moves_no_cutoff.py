"""One address sends each server more hellos than debtors may have outside the closing period, and fewer than it can answer."""

import collections
import contextlib
import json
import ssl
import time

from rig import promise
from rig.cluster import ANY_CERTIFICATE
from rig.strangers import Rehearsal, stranger, wait_until

HELLOS_A_SECOND = 2000

written = ssl.MemoryBIO()
with contextlib.suppress(ssl.SSLWantReadError):
    ANY_CERTIFICATE.wrap_bio(ssl.MemoryBIO(), written).do_handshake()
hello = written.read()


def flood(node):
    began, callers = time.time(), collections.deque()
    for number in range(100 * HELLOS_A_SECOND):
        wait_until(began + number / HELLOS_A_SECOND)
        callers.append(node.dial(stranger(0)))
        with contextlib.suppress(OSError):
            callers[-1].send(hello)
        if len(callers) > HELLOS_A_SECOND // 2:
            callers.popleft().close()


run = Rehearsal("-n 200 --window-s 15 --servers 3 --tolerate 1 --steady --tidy --browsers --think-s 1 --auto-extend-s 60")
wait_until(run.open)
for node in run.nodes[:3]:
    run.beside(flood, node)
summary = run.finish()
receipts = sum(json.loads(line)["outcome"] == "receipt" for line in (run.out / "history.jsonl").open())
promise(receipts == 200 and summary["cutoff_ms"] == 25_000, f"{receipts} receipts, and a cutoff at {summary['cutoff_ms']} ms")
