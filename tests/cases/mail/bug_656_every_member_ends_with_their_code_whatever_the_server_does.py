"""A seeded mail server refuses, defers, hangs up, stalls and runs out of quota. Meanwhile the mailing is killed, and the desk changes members."""

import itertools
import json
import os
import random
import time

from rig import promises
from rig.cluster import Cluster
from rig.console import Console, change, in_background, members, rows, set_up_mail
from rig.smtp import Smtp

COUNT, SEED = 60, int(os.environ.get("PARMIX_SEED", "1"))
dice = random.Random(SEED)
ids = [str(number) for number in range(1, COUNT + 1)]
faults = dict(zip((f"m{id}@members.test" for id in dice.sample(ids, 20)), itertools.cycle(["refuse", "defer", "hang up", "stall", "keep and hang up"])))
refused = {address for address, fault in faults.items() if fault == "refuse"}
asked = zip(itertools.cycle(["reissue", "revoke", "address"]), dice.sample(ids, 9))
changes = dict(zip(dice.sample(range(1, 40), 9), asked, strict=True))
kill_at, quota = dice.randrange(5, 20), dice.randrange(25, 40)
on_file, astray = {id: f"m{id}@members.test" for id in ids}, []
print("Seed", SEED)


def strikes(address, fault):
    return faults.get(address) == fault and faults.pop(address)


def on_recipient(address):
    if len(smtp.mails) >= quota and not address.endswith("@union.test"):
        return "550 No more today"
    if strikes(address, "hang up"):
        raise ConnectionResetError
    return "550 Unknown here" if address in refused else strikes(address, "defer") and "451 Not now"


def on_taken(mail):
    """There is one connection, so no other mail is under way while the desk works."""
    if mail.to not in on_file.values() or mail.link in void:
        astray.append(mail.to)
    if len(smtp.mails) in changes:
        kind, id = changes.pop(len(smtp.mails))
        cells = {"cells": {"email": f"new{id}@members.test"}} if kind == "address" else {}
        outcomes.append(console.settle(clerk, "annual", kind=kind, id=id, **cells))
        on_file[id] = {"address": f"new{id}@members.test", "revoke": None, "reissue": on_file[id]}[kind]
        void.extend([] if kind == "address" else [links[id]])
    if len(smtp.mails) == kill_at:
        mailing.kill()
    if strikes(mail.to, "stall"):
        time.sleep(0.5)
    if strikes(mail.to, "keep and hang up"):
        raise ConnectionResetError


with Cluster() as cluster:
    links, void, outcomes = cluster.open_round("annual", members=members(COUNT + 1), more="reissues = 20")[1], [], []
    change(cluster, "annual", "revoke", str(COUNT + 1))
    set_up_mail(cluster, "annual", connections=1)
    console, folder, smtp = Console(cluster), cluster.dir / "annual", Smtp(on_recipient, on_taken)
    clerk = console.add("clerk")
    mailing = in_background(cluster, "annual", "mail")
    print(mailing.communicate()[0])
    print(stopped := [cluster.run("mail", cwd="annual") for _ in range(2)])
    blamed, quota = rows(folder / "letters-by-post/credentials.csv"), 10 * COUNT
    print(cluster.run("mail", cwd="annual"))
    # A change that came after its member's turn is for the next run.
    before, last = len(smtp.mails), cluster.run("mail", "--json", cwd="annual")

    posted = {row["id"]: row["link"] for row in rows(folder / "letters-by-post/credentials.csv")}
    explained = {row["id"] for row in rows(folder / "not-mailed.csv") if "Unknown here" in row["why"]}
    mailed = {id: smtp.to(address)[-1].link for id, address in on_file.items() if smtp.to(address)}
    sent = len(smtp.mails) - before
    counts = {"sent": sent, "sent_before": len(mailed) - sent, "for_post": len(posted), "deferred": 0, "without_row": 0, "withheld": 0}
    promises(
        (all(it.code != 0 for it in stopped) and not blamed, "the quota was held against members"),
        (not astray, f"a void code, or one for a replaced address, went to {astray}"),
        (set(posted) == explained == {id for id, it in on_file.items() if it in refused}, f"the post has {sorted(posted)}"),
        (set(posted | mailed) == {id for id, it in on_file.items() if it}, "a member has no code"),
        (all(cluster.vote("annual", link).code == 0 for link in (posted | mailed).values()), "a member's newest code does not work"),
        (last.code == 0 and json.loads(last.out) == counts, f"the counts are not {counts}: {last}"),
    )
    assert outcomes == [{"kind": "done"}] * 9, outcomes
