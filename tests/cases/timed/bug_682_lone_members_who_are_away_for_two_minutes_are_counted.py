"""A vote of over an hour has the default times. Two members cast just before the close: one in a page that is then hidden, and one with
`parmix submit`. Their network drops every packet until two minutes after the close. A third opens the page after the close.

In the control their network does not fail.
"""

import subprocess
import time

from rig import CONTROL, program, promise, until
from rig.halls import NEAR, Venue, cast_all, outcomes, review_all, wait_until

LEAD_S, AWAY_S = 75, 120
HIDE = "Object.defineProperty(document, 'hidden', {value: true}); document.dispatchEvent(new Event('visibilitychange'))"

with Venue(9, 2, 3) as venue:
    round, links = venue.single(members=10, close="in 61m", is_brief=False)
    times = venue.times("vote")
    skipped_s = int(times["close_ms"] / 1000 - time.time()) - LEAD_S
    venue.skip(skipped_s)
    close, cutoff = (times[name] / 1000 - skipped_s for name in ("close_ms", "cutoff_ms"))
    until("the clocks", lambda: all(venue.of_round(round, name=it).get("now_ms", 0) > times["close_ms"] - 1000 * LEAD_S for it in venue.names))
    venue.cast("vote", [links["4"], links["5"]])
    alone = [venue.in_hall(links["1"])]
    review_all(alone, "Yes")
    assert time.time() < close - 10, "the set-up was too slow"

    wait_until(close - 8)
    if not CONTROL:
        venue.cut_hall()
    in_hall = ["setpriv", f"--regid={NEAR}", "--clear-groups", program("parmix")]
    command = subprocess.Popen([*in_hall, "submit", links["2"], "--manifest", "vote/manifest.json", "--answer", "No"], cwd=venue.dir)
    cast_all(alone)
    alone[0].page.evaluate(HIDE)
    assert time.time() < close, "the casting was too slow"

    wait_until(close + 20)
    late = venue.phone(links["3"]).sees("Review my ballot|Voting has closed").text()
    promise("Voting has closed" in late, f"a page that is opened after the close says: {late}")
    wait_until(close + AWAY_S)
    if not CONTROL:
        venue.mend_hall()
    promise(outcomes(alone, 180) == [True], f"the page says: {alone[0].text()}")
    promise(command.wait(180) == 0, "`parmix submit` got no receipt")
    status = venue.await_seal(round, 700)
    print(f"The seal came {time.time() - close:.0f} s after the close, and the cutoff was {cutoff - close:.0f} s after it.")
    promise(status["inputs"] == 4, f"the board has {status['inputs']} of 4 ballots")
