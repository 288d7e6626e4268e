"""Proxies are added after the letters, as the guide says. No body approves that correction, so the first round opens and stands.

The chair's folder is then given to the chair. In the control no correction is proposed.
"""

from rig import CONTROL, promises
from rig.operator import AT_ONCE
from rig.society import Office

TIMES = 'chair_closes_from = "in 30s"\nchair_notice = "2s"\nclosing_period = "4s"\n'

with Office() as cluster:
    round, links = cluster.open_round("agm", members=10, open="in 20s", more=AT_ONCE + TIMES)
    if not CONTROL:
        (cluster.dir / "agm/proxies.csv").write_text("id,holder\n9,1\n")
        cluster.edit("agm", TIMES, TIMES + 'proxies = "proxies.csv"\nproxy_count = 1\nmost_proxies = 1\n')
        assert cluster.propose("agm") != round
    for link in list(links.values())[:5]:
        said = cluster.run("submit", link, "--url", cluster.urls["n1"], "--round", round, "--answer", "Yes", "--receipt", f"receipt{link[-12:]}.bin")
        assert said.code == 0, said
    print(closed := cluster.run("chair", "close", cwd="agm/chair"))
    if closed.code != 0:
        cluster.skip(3700)
        print(str(cluster.ok("finish", cwd="agm"))[-900:])
    print(str(result := cluster.run("chair", "result", cwd="agm/chair"))[-400:])
    promises(
        (closed.code == 0, f"the vote is open, with 5 ballots, and its chair cannot close it: {closed}"),
        (result.code == 0, f"the vote has a verified result, and its chair cannot show it: {result}"),
    )
