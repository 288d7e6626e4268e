"""P6, P96: a ballot that is cast by the chair's close counts, through any overload. Q29: from the close on, clients reach every server in each half period.

A vote has `chair_closes_from`. A hundred members run `parmix submit`, and each server's proxy answers their ballots with 503. The chair closes the
vote, and the proxies then answer 503 to everything. Four are well again just before the close, and the other five 2 s after the cutoff.
In the control the vote has no chair, and its manifest has the close at about that time.
"""

import csv
import json
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promises, until
from rig.links import Relayed

PERIOD_S, FIRST_WELL = 10, ["n0", "n1", "n2", "n3"]


class Overloaded(Relayed):
    refuses_ballots, refuses_all, asked = set(), set(), []

    async def intercept(self, name, request):
        is_ballot = request.startswith(b"POST") and b"/v1/submissions" in request.split(b"\r\n")[0]
        if is_ballot and (body := request.partition(b"\r\n\r\n")[2]):
            self.asked.append((time.time(), name, int.from_bytes(body[1:5], "little")))
        if name in self.refuses_all or (is_ballot and name in self.refuses_ballots):
            return b"HTTP/1.1 503 Service Unavailable\r\ncontent-length: 0\r\nconnection: close\r\n\r\n"


def sleep_until(moment_s):
    time.sleep(max(0, moment_s - time.time()))


with Overloaded(9, 2, 3) as cluster, ThreadPoolExecutor(100) as members:
    more = 'approve_by = "in 0s"\nauto_extend = "90m"\n' + ("" if CONTROL else 'chair_closes_from = "in 30s"\nchair_notice = "10s"')
    _, links = cluster.open_round("agm", members=324, cutoff="in 65s" if CONTROL else "in 4h", more=more)
    with open(cluster.dir / "agm/letters/credentials.csv", encoding="utf-8-sig") as file:
        numbers = {row["id"]: int(row["voter_number"]) for row in csv.DictReader(file)}
    # Any members will do. These ask the servers in the order of their numbers, or its reverse, so that fewer are needed.
    chosen = [it for it in links if numbers[it] // 9 % 6 in (0, 5)][:100]
    cluster.cast("agm", [next(link for it, link in links.items() if it not in chosen)])
    cluster.asked.clear()
    cluster.refuses_ballots = set(cluster.names)
    runs = [members.submit(cluster.vote, "agm", links[it], "--json") for it in chosen]
    until("every ballot to be cast", lambda: len({member for *_, member in list(cluster.asked)}) == len(chosen), 40)
    all_cast_s = time.time()
    time.sleep(6)
    if not CONTROL:
        sleep_until(json.loads((cluster.dir / "agm/manifest.json").read_text())["chair"]["from_ms"] / 1000)
        print(cluster.ok("chair", "close", cwd="agm/chair").out.splitlines()[0])
    cutoff_s = cluster.status("n0", "agm")["cutoff_ms"] / 1000
    close_s = cutoff_s - PERIOD_S
    assert time.time() + 2 < close_s < time.time() + 60, "the set-up was too slow"
    cluster.refuses_all, cluster.refuses_ballots = set(cluster.names), set()
    sleep_until(close_s - 0.2)
    cluster.refuses_all = set(cluster.names) - set(FIRST_WELL)
    sleep_until(cutoff_s + 2)
    cluster.refuses_all = set()

    outcomes = [json.loads(run.result().out) for run in runs]
    lost = [it for it in outcomes if it["outcome"] != "receipt"]
    moved_s = cluster.status("n0", "agm")["cutoff_ms"] / 1000 - cutoff_s
    print(f"all were cast {close_s - all_cast_s:.0f} s before the close; the cutoff moved by {moved_s:.0f} s")
    print("without a receipt:", lost[:1])
    well = {member for at, name, member in cluster.asked if name in FIRST_WELL and close_s - 0.2 <= at < close_s + PERIOD_S / 2}
    promises(
        (not lost, f"{len(lost)} of {len(chosen)} timely ballots were refused as closed, with the allowance unused"),
        (len(well) == len(chosen), f"{len(chosen) - len(well)} clients reached none of the four sound servers in the first half of the period"),
    )
