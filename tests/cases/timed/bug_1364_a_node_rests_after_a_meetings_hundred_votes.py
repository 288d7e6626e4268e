"""A meeting of 60,000 members, of whom half have given proxies, holds the 100 votes that a series allows by default.

Nobody votes, and the clocks skip each window, so that the case is short. It then measures the CPU of a node that has
nothing to do, and the time of `/readyz`. In the control the meeting holds one vote.
"""

import glob
import json
import shutil
import time

from rig import CONTROL, promises, until
from rig.large_votes import cpu_s
from rig.life import Life

MEMBERS, VOTES, REST_S = 60_000, 1 if CONTROL else 100, 20
FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]

with Life() as cluster:
    cluster.open_round("annual", members=MEMBERS, cutoff="in 10m", more="printed_letters = false")
    ahead_s = 700
    cluster.skip(ahead_s)
    cluster.new_meeting("congress", after="annual", more=f'proxies = "proxies.csv"\nproxy_count = {MEMBERS // 2}\nmost_proxies = 1')
    (cluster.dir / "congress/proxies.csv").write_text("id,holder\n" + "".join(f"{n},{n + 1}\n" for n in range(1, MEMBERS, 2)))
    cluster.approve_series(cluster.propose_series("congress"))
    cluster.await_prekeys("congress", cluster.servers)
    register = cluster.register("congress")
    print("the series has", (cluster.dir / "congress/series.json").stat().st_size, "bytes")
    for number in range(1, VOTES + 1):
        clock = ["env", f"LD_PRELOAD={FAKETIME}", f"FAKETIME=+{ahead_s}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
        began = time.monotonic()
        said = cluster.ok("chair", "call", f"Motion {number}", "--for", "60s", "--json", cwd="congress/chair", before=clock)
        round = json.loads(said.out)["round"]
        if number % 10 == 0:
            print(f"the call of vote {number} took {time.monotonic() - began:.1f} s")
        # A vote with proxies is announced a minute ahead.
        ahead_s += 140
        cluster.skip(ahead_s)
        for name in cluster.server_names:
            until("the end", lambda round=round, name=name: cluster.standing(register, round, name) == "aborted", every_s=0.05)
    time.sleep(15)
    before = cpu_s(cluster.running["n1"])
    time.sleep(REST_S)
    share, began = (cpu_s(cluster.running["n1"]) - before) / REST_S, time.monotonic()
    answer = cluster.ask_once("n1", "/readyz")
    print(f"at rest a node takes {share:.1%} of a core, and /readyz gives {answer} after {time.monotonic() - began:.2f} s")
shutil.rmtree(cluster.dir)
promises((share < 0.05, f"after {VOTES} votes a node that has nothing to do takes {share:.0%} of a core"))
