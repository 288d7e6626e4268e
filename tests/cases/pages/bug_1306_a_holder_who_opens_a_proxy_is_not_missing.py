"""Six holders of proxies have the ballot page in Chromium. Each goes from their own ballot to the one that they hold, casts that,
and leaves the page open. No network and no node fails. In the control they close their pages without going to the other ballot."""

import time

from rig import CONTROL, promise, within
from rig.halls import Venue, cast_all, review_all, wait_until

HOLDERS = 6

with Venue(9, 2, 3) as venue:
    first, links = venue.single(members=2 * HOLDERS + 3)
    venue.abort(first)
    venue.ok("new", "floor", "--after", "vote")
    (venue.dir / "floor/proxies.csv").write_text("id,holder\n" + "".join(f"{HOLDERS + n},{n}\n" for n in range(1, HOLDERS + 1)))
    round = venue.plan("floor", title="From the floor", close="in 70s", more=f'proxies = "proxies.csv"\nproxy_count = {HOLDERS}\nmost_proxies = 1')
    close, cutoff = (venue.times("floor")[name] / 1000 for name in ("close_ms", "cutoff_ms"))
    venue.cast("floor", list(links.values())[-3:])
    holders = [venue.phone(links[str(n)]).sees("Review my ballot") for n in range(1, HOLDERS + 1)]
    holders[0].wait(2)
    for holder in holders:
        if CONTROL:
            holder.page.goto("about:blank")
        else:
            holder.page.get_by_role("button", name="For number").click()
    if not CONTROL:
        review_all(holders, "Yes")
        cast_all(holders)
        for holder in holders:
            holder.sees("Your ballot is cast")
    assert time.time() < close, "the set-up was too slow"

    wait_until(cutoff)
    is_sealed = within(90, lambda: venue.of_round(round).get("phase") not in (None, "intake"))
    status = venue.of_round(round)
    print(
        f"{time.time() - cutoff:.0f} s after the cutoff the round is {status['phase']}, "
        f"and its cutoff has moved by {status['cutoff_ms'] / 1000 - cutoff:.0f} s."
    )
    print(*venue.warnings("fallen silent", names=["n0"]), sep="\n")
    promise(is_sealed and status["cutoff_ms"] / 1000 == cutoff, "the servers wait for members whose pages are open and get through")
