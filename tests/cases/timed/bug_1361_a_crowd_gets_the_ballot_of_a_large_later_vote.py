"""A later vote elects a delegate in each of 600 regions. With the candidates' statements its manifest has 4 MB.

Fifty members open their links at the same moment, each from an address of their own. Nothing else is going on.
In the control they come 2 s apart.
"""

import os
import re
import subprocess
import sys
import time

from rig import CONTROL, TOOLS, promise, until

try:
    import playwright  # noqa: F401
except ImportError:
    python = TOOLS / "playwright/bin/python"
    os.execv(python, [python, "-uB", *sys.argv])

from rig.member import PHONE, Hall, Phone

REGIONS, CANDIDATES, STATEMENT = 600, 6, "I have served this society for many years. " * 24
PHONES, PATIENCE_S = int(os.environ.get("PHONES", 50)), 150
ELECTION = '[[question]]\ntitle = "Who should be your delegate?"\noptions_from = "candidates.csv"\nseats = 1\n'


def give_members_addresses(ports):
    """A node does not ration what it sends to its own machine's address."""
    addresses = ", ".join(f"{n} : 127.1.{n}.1" for n in range(250))
    rule = f"tcp dport {{ {', '.join(ports)} }} snat to numgen inc mod 250 map {{ {addresses} }}"
    table = f"table ip members {{\nchain out {{\ntype nat hook postrouting priority 100;\n{rule}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def sent_mb():
    return int(re.search(r"lo: *(\d+)", open("/proc/net/dev").read())[1]) / 1e6


with Hall() as hall:
    hall.ok("new", "vote")
    rows = "".join(f"{n},Member {n},Region {n:04}-{n * 7919 % 10007:05}\n" for n in range(1, REGIONS + 1))
    (hall.dir / "vote/members.csv").write_text("id,name,region\n" + rows)
    hall.plan(close="in 25s", more='constituency_column = "region"\nclosing_period = "4s"')
    links = hall.invite("vote")
    hall.ok("new", "autumn", "--after", "vote")
    regions = [row.split(",")[2] for row in rows.splitlines()]
    candidates = "".join(f"{region},Candidate {n},{STATEMENT}\n" for region in regions for n in range(CANDIDATES))
    (hall.dir / "autumn/candidates.csv").write_text("region,name,description\n" + candidates)
    hall.plan("autumn", title="Autumn vote", more='constituency_column = "region"', questions=ELECTION)
    print("the manifest has", (hall.dir / "autumn/manifest.json").stat().st_size, "bytes")
    until("the later vote to open", lambda: all(hall.status(it, "autumn").get("phase") == "intake" for it in hall.names))
    print(*(line[:170] for line in hall.run("preflight", "n0").out.splitlines() if " members " in line))
    give_members_addresses([url.split(":")[-1] for url in hall.urls.values()])

    began = time.monotonic()
    lone = hall.phone(links[str(REGIONS)]).sees("Review my ballot")
    print(f"a lone member has the ballot after {time.monotonic() - began:.1f} s")
    lone.context.close()

    phones = [Phone(hall.browser.new_context(**PHONE), "about:blank") for _ in range(PHONES)]
    start, before = time.time() + 5, sent_mb()
    for number, phone in enumerate(phones):
        at_ms = 1000 * (start + 2 * number * CONTROL)
        phone.page.evaluate("([url, at]) => { setTimeout(() => location.href = url, at - Date.now()) }", [links[str(number + 1)], at_ms])
    waiting = phones
    while waiting and time.time() < start + PATIENCE_S:
        waiting[0].wait(10)
        waiting = [phone for phone in waiting if "Review my ballot" not in phone.text()]
        print(f"after {time.time() - start:.0f} s, {len(waiting)} have no ballot, and {sent_mb() - before:.0f} MB were sent")
    if waiting:
        print("one of them reads:", waiting[0].text())
    print("a server says:", hall.ask("n0", "/readyz"), {k: v for k, v in hall.status("n0", "autumn").items() if "load" in k or "flood" in k})
    promise(not waiting, f"{len(waiting)} of {PHONES} members who came together have not seen their ballot after {PATIENCE_S} s")
