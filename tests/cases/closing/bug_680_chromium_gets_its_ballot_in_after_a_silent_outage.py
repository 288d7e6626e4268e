"""A member has the real ballot page in Chromium. Every packet to or from a node is dropped from just before the close, and a
member then presses Cast. The servers notice the outage and extend the vote. With `--control`, packets are answered by
resets instead. The closing period and `auto_extend` are the defaults, and `--meeting` takes a meeting's period of 5 s."""

import subprocess
import sys
import time

from rig import CONTROL, promise, until
from rig.chromium import open_chromium
from rig.cluster import FIRST_PORT, Cluster
from rig.strangers import wait_until

PERIOD_S, OUTAGE_S = (5, 52) if "--meeting" in sys.argv else (10, 105)
ports = f"{FIRST_PORT}-{FIRST_PORT + 32}"
fate = "tcp flags & rst == 0 reject with tcp reset" if CONTROL else "drop"
rules = "".join(f"tcp {end} {ports} {fate}; " for end in ("dport", "sport"))
table = f"table ip outage {{ chain in {{ type filter hook input priority 0; {rules} }}; }}\n"

with Cluster(9, 2, 3) as cluster, open_chromium("--no-proxy-server") as browser:
    page = browser.new_page()
    _, links = cluster.open_round("vote", cutoff="in 75s", more=f'auto_extend = "30m"\nclosing_period = "{PERIOD_S}s"')
    cluster.cast("vote", [links["2"], links["3"]])
    cutoff = cluster.status("n0", "vote")["cutoff_ms"] / 1000
    close = cutoff - PERIOD_S
    ballot_page = next(it for it in (cluster.dir / "vote/pages").rglob("*.html") if "ballot" in str(it.relative_to(cluster.dir)))
    page.goto(ballot_page.as_uri() + "#" + links["1"].split("#")[1])
    page.get_by_text("Yes", exact=True).click()
    page.get_by_role("button", name="Review my ballot").click()
    assert time.time() < close - 7, "the set-up was too slow"

    wait_until(close - 6)
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    wait_until(close - 5)
    with page.expect_request(lambda request: request.method == "POST"):
        page.get_by_role("button", name="Cast my ballot").click()
    print(f"The ballot left the page {close - time.time():.1f} s before the close.")
    assert time.time() < close
    page.wait_for_timeout(1000 * (close - 6 + OUTAGE_S - time.time()))
    subprocess.run(["nft", "delete", "table", "ip", "outage"], check=True)
    ended = time.time()
    half_open = subprocess.run(["ss", "-Htp", "state", "syn-sent"], capture_output=True, text=True).stdout.count("chromium")

    until("the seal", lambda: cluster.status("n0", "vote").get("phase") not in (None, "intake"))
    print(f"The seal came {time.time() - ended:.0f} s after the outage. At its end, Chromium had {half_open} connections in the making.")
    until("the result", lambda: cluster.get("n0", cluster.path("vote") + "/v1/result"))
    status = cluster.status("n0", "vote")
    assert status["cutoff_ms"] / 1000 > cutoff, "the servers did not extend the vote"
    page.wait_for_timeout(8000)
    print("The page says:", " ".join(page.inner_text("body").split())[:400])
    promise(status["inputs"] == 3, "a ballot that was cast by the close was lost, with over 27 minutes of the allowance left")
