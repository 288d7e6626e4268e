"""Six members have the real ballot page in Chromium. Their network fails while they choose, and they press Cast before the
close. It comes back 8 s after the cutoff. The nodes have no fault, and each believes that it is behind a proxy."""

import time

from rig import promise, until
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.strangers import wait_until

with Cluster() as cluster, open_chromium("--no-proxy-server") as browser:
    hall = browser.new_context()
    pages = [hall.new_page() for _ in range(6)]
    _, links = cluster.open_round("vote", cutoff="in 70s", more='auto_extend = "30m"')
    close, cutoff = (cluster.times("vote")[name] / 1000 for name in ("close_ms", "cutoff_ms"))
    ballot_page = next(it for it in (cluster.dir / "vote/pages").rglob("*.html") if "ballot" in str(it.relative_to(cluster.dir)))
    for page, link in zip(pages, links.values(), strict=False):
        with page.expect_response(lambda response: "/v1/presence" in response.url and response.status == 204):
            page.goto(ballot_page.as_uri() + "#" + link.split("#")[1])

    hall.set_offline(True)
    for page in pages:
        page.get_by_text("Yes", exact=True).click()
        page.get_by_role("button", name="Review my ballot").click()
    for page in pages:
        page.get_by_role("button", name="Cast my ballot").click()
        page.get_by_role("heading", name="Casting your ballot").wait_for()
    assert time.time() < close, "the set-up was too slow"
    wait_until(cutoff + 8)
    hall.set_offline(False)

    until("the seal", lambda: cluster.status("n0", "vote").get("phase") not in (None, "intake"))
    print(f"The seal came {time.time() - cutoff - 8:.0f} s after the outage.")
    inputs = cluster.status("n0", "vote")["inputs"]
    promise(inputs == len(pages), f"{inputs} of {len(pages)} ballots that were cast by the close were counted")
    for page in pages:
        page.get_by_role("heading", name="Your ballot is cast").wait_for()
