"""A member's laptop is 9 s slow. In a meeting with the default times the chair closes the vote, and the page counts the seconds down.
The member presses Cast when it shows 3 s. Nothing has a fault. In the control the laptop is 12 s slow, which the page corrects."""

import json
import re
import time

from playwright.sync_api import Error
from rig import CONTROL, promise
from rig.halls import Venue, open_meeting, review_all
from rig.member import PHONE, Phone

SLOW_MS = 12_000 if CONTROL else 9_000

with Venue(9, 2, 3) as venue:
    links = open_meeting(venue, 6, 'closing_period = "5s"')
    laptop = venue.browser.new_context(**PHONE)
    laptop.add_init_script(f"{{ const now = Date.now; Date.now = () => now() - {SLOW_MS}; }}")
    member = Phone(laptop, links[0])
    round = venue.call("Motion 1")
    called = time.time()
    review_all([member], "For")
    for link in links[1:]:
        said = venue.run("submit", link, "--answer", "For", "--receipt", f"{link[-9:]}.bin".lstrip("-"), "--url", venue.urls["n1"], "--round", round)
        assert said.code == 0, said
    member.wait(max(0, called + 22 - time.time()))

    closed = venue.chair("close", "--json")
    assert closed.code == 0, closed
    close, shown = json.loads(closed.out)["close_ms"] / 1000, None
    member.sees("Closing early")
    while (timer := member.page.get_by_role("timer").all_inner_texts()) and not re.search(r"\b[0-3]\s*s", timer[0]):
        if timer != shown:
            print(f"{time.time() - close:+5.1f} s from the close: {(shown := timer)[0]!r}")
        member.wait(0.05)
    print(f"{time.time() - close:+5.1f} s from the close: {timer}. The member presses Cast.")
    try:
        member.page.get_by_role("button", name="Cast my ballot").click(timeout=2000)
    except Error:
        print("The button has gone.")
    member.shows("Your ballot is cast|Voting has closed")
    print("The page says:", member.text()[:200])
    inputs = venue.await_seal(round)["inputs"]
    promise(inputs == len(links), "the page went on counting down after the close, and a member who went by it lost their ballot")
