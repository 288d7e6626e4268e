"""Plays several rounds at once on one federation, while nodes fail and issuers change the rolls, and judges each."""

import json
import shutil
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from random import Random

from . import hosts, roll  # noqa: F401 (they register)
from .board import Invalid
from .checks import FEDERATED
from .federation import Federation, Round, each, now_ms, sleep_until
from .onlooker import Onlooker
from .operators import reserve_ports
from .races import MEETING_STORIES, STORIES, Member, regions_for
from .rehearsal import write_lines
from .verdict import conclude, together

Plan = namedtuple("Plan", "servers witnesses tolerate members window_s")
PLANS = {"federation": Plan(9, 2, 3, 400, 60), "small-federation": Plan(4, 1, 1, 32, 20)}
# The rounds that must end with a result. The last closes first, and is retired while the others are open.
HELD = ("two-issuers", "one-issuer", "meeting", "early")
# The set-up is some sixty commands, which sync their files. Every fault is timed from its end.
SET_UP_MS = 45_000
# Every command is a process, so only so many members of a round act at a time.
AT_ONCE = 16
# A wave of faults lasts 3 s, and its nodes then have the 5 s that they are allowed for catching up.
WAVE_MS, FAULT_MS = 9000, 3000


def set_up(federation, plan, random):
    """Proposes six rounds while a server is down. One replaces a proposal, one has an approval too few, one fails."""
    two, one = Round(federation, "two-issuers", plan.members, 2), Round(federation, "one-issuer", plan.members)
    meeting = Round(federation, "meeting", plan.members, 2, regions_for(plan.members))
    early = Round(federation, "early", plan.members // 4)
    broken, unapproved = Round(federation, "broken", 8), Round(federation, "unapproved", 8)
    each(federation.start, federation.nodes)
    open_ms = (now_ms() + SET_UP_MS) // 1000 * 1000
    times = open_ms - 5000, open_ms, open_ms + 1000 * plan.window_s
    # The correction opens before this register begins, so it takes a new one.
    one.propose(*(time_ms + 3_600_000 for time_ms in times), title="A mistake")
    each(one.approve, federation.nodes)
    federation.stop(absent := random.randrange(plan.servers))
    shutil.copy(one.folder / "manifest.json", one.folder / "replaced.json")
    one.propose(*times)
    for round in (two, meeting, broken, unapproved):
        round.propose(*times)
    early.propose(*times[:2], open_ms + 1000 * (plan.window_s // 4))
    for round in (two, one, meeting, early, broken):
        each(round.approve, set(federation.nodes) - {absent})
    others = [node for node in federation.nodes if node != absent]
    each(unapproved.approve, others[plan.tolerate :])
    federation.start(absent)
    each(lambda round: round.approve(absent), (two, one, meeting, early, broken))
    for node in federation.nodes:
        federation.stop(node)
        shutil.rmtree(broken.on(node) / "data", ignore_errors=True)
        (broken.on(node) / "data").write_text("This is no folder, so the round fails at every start.")
        federation.start(node)
    each(Round.send_letters, (two, one, meeting, early))
    return two, one, meeting, early, broken, unapproved


def strike(federation, rounds, random, faults):
    """T nodes at a time fail, in each way in turn. The last wave spans the cutoff, and the one before it the close."""
    *lasting, early = rounds
    first_ms, last_ms = rounds[0].open_ms + 1000, rounds[0].cutoff_ms - random.randrange(1500)
    ways = ["empty", "kill", "pause", "restored"]
    for wave, at_ms in enumerate(reversed(range(last_ms, first_ms, -WAVE_MS))):
        sleep_until(at_ms)
        nodes = random.sample(federation.nodes, federation.tolerate)
        struck = {node: ways[(wave + k) % len(ways)] for k, node in enumerate(nodes)}
        applied_ms = now_ms()
        for node, way in struck.items():
            federation.pause(node, True) if way == "pause" else federation.stop(node)
        for node, way in struck.items():
            if way == "restored":
                federation.restore(node, rounds if now_ms() < early.cutoff_ms else lasting)
            for round in lasting if way == "empty" else []:
                for kept in round.on(node), federation.home(node) / "registers" / round.manifest["register"]:
                    shutil.rmtree(kept / "data", ignore_errors=True)
        sleep_until(at_ms + FAULT_MS)
        for node, way in struck.items():
            federation.pause(node, False) if way == "pause" else federation.start(node)
            how = {"do": "pause"} if way == "pause" else {"do": "kill", "disk": "kept" if way == "kill" else way}
            faults.append({"server": node, "applied_ms": applied_ms, "for_ms": now_ms() - applied_ms, **how})


def hold(round, seed):
    """Each member lives one story. One in 32 begins it within a second of the cutoff, and one just before the close."""
    random, history, stories = Random(f"{round.name} {seed}"), [], MEETING_STORIES if round.regions else STORIES
    (round.folder / "receipts").mkdir()
    starts = [random.uniform(round.open_ms, round.cutoff_ms - 1000) for _ in range(round.members)]
    starts[: round.members // 32] = (round.cutoff_ms + random.uniform(-1000, 1000) for _ in range(round.members // 32))
    for index in range(round.members // 32):
        starts[-1 - index] = max(round.open_ms, round.manifest["times"]["close_ms"] - random.uniform(0, 250))
    with ThreadPoolExecutor(AT_ONCE) as pool:
        lives = []
        for index, at_ms in enumerate(sorted(starts)):
            sleep_until(at_ms)
            member = Member(round, str(index + 1), Random(random.random()), history)
            lives.append(pool.submit(stories[index % len(stories)], member))
        for life in lives:
            life.result()
    write_lines(round.folder / "history.jsonl", history)
    round.must("status", "--manifest", "manifest.json", "--watch", waits=True)
    if round.regions:
        round.must("finish")
        round.must("fetch", "answers", "--answers", waits=True)
        round.must("verify", "answers", "--round", round.id)
    else:
        round.must("fetch", "record", "--manifest", "manifest.json", waits=True)
    round.must("verify", "record", "--round", round.id)


def retire(round):
    """Every operator who still has the round retires it, and every other one removes it too."""

    def at(node):
        words = ["retire", round.federation.home(node), "--round", round.id]
        return round.federation.run(round.folder, *words, "--record", "record", *["--remove"] * (node % 2))

    return each(at, round.federation.nodes)


def look_around(round, patient):
    """What each node says of the round at the end, and keeps of it."""
    onlooker = Onlooker(round.manifest)

    def at(node):
        deadline_ms = now_ms() + 120_000 * patient
        while not (result := onlooker.get(node, "result")) and now_ms() < deadline_ms:
            sleep_until(now_ms() + 100)
        has_secret = (round.on(node) / "secrets/round.secret").exists()
        return {"winners": onlooker.get(node, "winners"), "result": result, "has_secret": has_secret}

    # The statuses come last, so that they show whatever a secret was destroyed for.
    seen = each(at, round.federation.nodes)
    return [one | {"status": onlooker.get(node, "status")} for node, one in zip(round.federation.nodes, seen)]


def run(parmix, folder, plan, seed):
    random, faults = Random(f"federation {seed}"), []
    with ExitStack() as held:
        federation = Federation(parmix, folder, reserve_ports(held), plan.servers, plan.witnesses, plan.tolerate)
        held.callback(each, federation.stop, federation.nodes)
        rounds = two, one, meeting, early, *_ = set_up(federation, plan, random)
        acts = [lambda: hold(early, seed) or retire(early), lambda: strike(federation, rounds[:4], random, faults)]
        retired, *_ = each(lambda act: act(), [*acts, *(partial(hold, round, seed) for round in (two, one, meeting))])
        seen = {round.name: look_around(round, patient=round in (two, one, meeting)) for round in rounds}
        replaced = json.loads((one.folder / "replaced.json").read_bytes())
        seen["replaced"] = [{"status": Onlooker(replaced).get(node, "status")} for node in federation.nodes]
    notes = {"faults": faults, "crashes": federation.crashes, "seen": seen, "retired": retired}
    (folder / "notes.json").write_text(json.dumps(notes))


def play(parmix, folder, plan, seed, members=None, timed=True):
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    try:
        run(parmix, folder.resolve(), plan._replace(members=members or plan.members), seed)
        return together({name: conclude(roll.Held(folder, name), timed, FEDERATED, roll.facts) for name in HELD})
    except Invalid as flaw:
        return False, [f"BROKEN: {flaw}"]
