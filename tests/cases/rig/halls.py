"""A hall whose network can fail while others reach the servers, and phones that act together."""

import json
import re
import subprocess
import time

from rig import until
from rig.chromium import installed
from rig.cluster import FIRST_PORT
from rig.member import PAGES, PHONE, Hall, Phone

# The hall has two access points. The browser of each runs in a group of its own, by which its connections to the nodes are marked.
NEAR, FAR = 4242, 4243
PORTS = f"{FIRST_PORT}-{FIRST_PORT + 40}"
RULES = f"""table ip hall {{
    set cut {{ type mark; }}
    chain out {{ type filter hook output priority 0;
        meta skgid {{ {NEAR}, {FAR} }} tcp dport {PORTS} ct mark set meta skgid map {{ {NEAR} : {NEAR}, {FAR} : {FAR} }}; }}
    chain in {{ type filter hook input priority 0; ct mark @cut drop; }}
}}
"""
# Many spinners would take the cores from the nodes.
STILL = dict(reduced_motion="reduce")


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text + "\n", text=True, check=True)


class Venue(Hall):
    """`phone` is a member at home, and `in_hall` one on the hall's network."""

    def __enter__(self):
        nft(RULES)
        self.browsers = {}
        return super().__enter__()

    def __exit__(self, *how):
        for browser in self.browsers.values():
            browser.close()
        super().__exit__(*how)

    def phone(self, url):
        return super().phone(url, **STILL)

    def in_hall(self, url, point=NEAR):
        if point not in self.browsers:
            wrapper = self.dir / f"chromium-{point}"
            wrapper.write_text(f'#!/bin/sh\nexec setpriv --regid={point} --clear-groups {installed()} "$@"\n')
            wrapper.chmod(0o755)
            self.browsers[point] = self.playwright.chromium.launch(executable_path=str(wrapper), args=["--disable-gpu"])
        return Phone(self.browsers[point].new_context(**PHONE, **STILL), url)

    def cut_hall(self):
        """Drops every packet between the hall and the nodes, and no other."""
        nft(f"add element ip hall cut {{ {NEAR}, {FAR} }}")

    def mend_hall(self, *points):
        nft(f"delete element ip hall cut {{ {', '.join(map(str, points or (NEAR, FAR)))} }}")

    def of_round(self, round, path="/v1/status", name="n0"):
        nonce = json.loads(until("the manifest", lambda: self.get(name, f"/v1/manifest?round={round}")))["nonce"]
        return json.loads(self.get(name, f"/rounds/{nonce[:16]}{path}") or "{}")

    def await_seal(self, round, seconds=200):
        """Returns n0's status."""
        return until("the seal", lambda: (it := self.of_round(round)).get("phase") not in (None, "key-generation", "intake") and it, seconds, 0.1)

    def warnings(self, *words, names=None):
        return [f"{name} {line}" for name in names or self.names for line in self.log(name).splitlines() if any(it in line for it in words)]


def wait_until(moment):
    time.sleep(max(0, moment - time.time()))


def review_all(phones, answer):
    for phone in phones:
        phone.sees("Review my ballot")
    time.sleep(1.2)
    for phone in phones:
        phone.page.get_by_role("radio", name=answer, exact=True).check()
        phone.page.get_by_role("button", name="Review my ballot").click()
    for phone in phones:
        phone.sees("Cast my ballot")
    time.sleep(1.2)


def cast_all(phones):
    for phone in phones:
        phone.page.get_by_role("button", name="Cast my ballot").click()
    for phone in phones:
        phone.sees("Casting your ballot|Your ballot is cast")


def outcomes(phones, seconds=60):
    """Each page's last word: True if its ballot is cast."""
    for phone in phones:
        phone.shows("Your ballot is cast|Voting has closed", seconds)
    return ["Your ballot is cast" in phone.text() for phone in phones]


def open_meeting(venue, members, more=""):
    """A meeting with the default times. Returns the links."""
    venue.members(members, "--meeting")
    plan = f'title = "Annual congress"\nopen = "in 1s"\nclose = "in 8h"\nlowest_turnout = "70%"\n{PAGES}{more}\n[series]\n'
    (venue.dir / "vote/round.toml").write_text(plan)
    venue.ok("propose", cwd="vote", say="yes\n")
    for name in venue.names:
        until(f"{name} to approve", lambda name=name: venue.run("approve", name, say="yes\n").code == 0)
    return list(venue.invite("vote").values())


def meeting_with_a_proxy(hall):
    """A meeting of six members, in which member 1 holds the proxy of member 4. Returns the links, and a function that calls a vote."""
    first, links = hall.single(members=6)
    hall.abort(first)
    hall.ok("new", "floor", "--meeting", "--after", "vote")
    (hall.dir / "floor/proxies.csv").write_text("id,holder\n4,1\n")
    file = hall.dir / "floor/round.toml"
    kept = "".join(re.findall(r"^(?:register|federation) *=.*\n", file.read_text(), re.M))
    file.write_text(
        f'{kept}title = "From the floor"\nopen = "in 1s"\nclose = "in 2h"\nlowest_turnout = "70%"\n{PAGES}'
        'proxies = "proxies.csv"\nproxy_count = 1\nmost_proxies = 1\n[series]\nleast_window = "2s"\nnotice = "2s"\n'
    )
    series = re.search(r"^Series (\w{64})", hall.ok("propose", cwd="floor", say="yes\n").out, re.M)[1]
    for name in hall.names:
        until(f"{name} to approve", lambda name=name: hall.run("approve", name, "--round", series, say="yes\n").code == 0)

    def call(title):
        said = until("the call", lambda: (it := hall.run("chair", "call", title, "--json", cwd="floor/chair")).code == 0 and it, 60)
        return json.loads(said.out)["round"]

    return links, call
