"""A meeting's vote is open, and 3,000 pages behind one address connect anew. None has brought a ballot yet.
The server has other work, so its port's thread of the lowest priority gets no time. `--control` lets that thread run."""

import http.client

from rig import CONTROL, promise, threads, until
from rig.life import Life


def is_answered(url, path):
    page = http.client.HTTPConnection(url.removeprefix("http://"), timeout=20, source_address=("127.9.0.1", 0))
    try:
        page.request("GET", path)
        return page.getresponse().status == 200
    except OSError:
        return False
    finally:
        page.close()


with Life() as cluster:
    cluster.open_meeting("congress")
    round = cluster.call("congress", "Motion 1", "--for", "5m")
    cluster.await_standing(cluster.register("congress"), round, "open")
    path = f"/registers/{cluster.register('congress'):.16}/v1/opening"
    until("n1 to hear of the opening", lambda: cluster.get("n1", path))
    [spare] = threads.named(cluster.running["n1"].pid, "port spare")
    with threads.stopped([] if CONTROL else [spare]):
        left_out = next((page for page in range(3000) if not is_answered(cluster.urls["n1"], path)), None)
    promise(left_out is None, f"page {left_out} of the hall got no answer")
