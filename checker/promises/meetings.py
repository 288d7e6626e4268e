"""Annual meetings: uneven constituencies, rules and an embargo, while nodes fail or lie."""

from functools import partial
from itertools import groupby
from random import Random
from typing import Any

from .deadlines import crowd_the_period
from .rehearsal import is_good, witnesses_of
from .scenarios import SMALL, Scenario, fault, flood, liar, lost_blobs, neighbours, scenario, twice

MOTION, TWO_WAY = {"options": 3, "max": 1}, {"options": 2, "max": 1}
DELEGATES, RANKED = {"options": 7, "max": 3}, {"options": 5, "max": 4, "ranked": True}
# This takes two points, so that all other constituencies' local columns are padded.
WIDE = {"options": 300, "max": 60}
LOCAL_FORMS = [[DELEGATES], [MOTION, RANKED], [], [WIDE, TWO_WAY], [TWO_WAY, DELEGATES]]
# Shares of the roll. The first and the last are not the largest, and two are equal.
THIRTEEN = (40, 300, 2, 150, 9, 9, 200, 70, 1, 110, 30, 60, 19)
MONTH_MS = 30 * 86_400_000


def draw_rule(random, question, members):
    """Members choose at random. Shares and least turnouts are near what that gives, so findings go both ways."""
    if question["max"] == 1 and question["options"] <= 3:
        of = random.choice(["votes", "ballots", "roll"])
        denominator = {"votes": 2, "ballots": 2 * question["options"], "roll": 3 * question["options"] - 1}[of]
        share = {"numerator": 1, "denominator": denominator}
        rule = {"decides": {"motion": {"needs": random.choice(["more_than", "at_least"]), "share": share, "of": of}}}
    else:
        rule = {"decides": {"seats": random.randint(1, min(20, question["options"] - 1))}}
    least = random.choice([None, None, {"members": max(1, members // 2)}, {"share": {"numerator": 4, "denominator": 5}}])
    return rule | ({"least_turnout": least} if least else {})


def worded(random, questions, members):
    """Only a workload's wording can give a question a rule."""
    for number, question in enumerate(questions):
        limit = {"ranked" if question.get("ranked") else "up_to": {"max": question["max"]}}
        yield {
            "title": f"Question {number + 1}",
            "options": [f"Option {option + 1}" for option in range(question["options"])],
            "kind": "one" if question["max"] == 1 else limit,
            "rule": draw_rule(random, question, members),
        }


def divide(random, settings, shares=THIRTEEN, margins=None, by_constituency=True):
    """A constituency's margin is how many more will vote than its `min_inputs`. Below 0, it falls short."""
    members = settings["members"]
    sizes = [max(2, members * share // sum(shares)) for share in shares]
    sizes[sizes.index(max(sizes))] += members - sum(sizes)
    if margins is None:
        # One falls so far short that the pool must take in others.
        margins = dict(zip(random.sample([2, 4, 5, 8, 10, 12], 4), (-1, -members // random.randint(6, 20), 0, 1)))
    forms = [LOCAL_FORMS[number % len(LOCAL_FORMS)] for number in range(len(sizes))]
    constituencies, names = [], []
    for number, (size, questions) in enumerate(zip(sizes, forms)):
        constituencies.append({"members": size, "questions": questions, "margin": margins.get(number)})
        names.append({"name": f"Region {number + 1}", "questions": list(worded(random, questions, size))})
    wording = {"title": "Annual meeting", "nodes": [f"Node {node}" for node in range(nodes_of(settings))]}
    wording |= {"questions": list(worded(random, settings["questions"], members)), "constituencies": names}
    return {"constituencies": constituencies, "by_constituency": by_constituency, "wording": wording}


def nodes_of(settings):
    return settings["servers"] + witnesses_of(settings)


def draw_the_lines(settings, requests):
    """Sets each constituency's limits from the number of its members who will vote in time."""
    in_time = (it for it in requests if is_good(it) and it["do"] != "proxy" and it["at_ms"] <= 1000 * settings["window_s"])
    voters, first = {request["member"] for request in in_time}, 0
    for constituency in settings["constituencies"]:
        count = sum(member in voters for member in range(first, first + constituency["members"]))
        first += constituency["members"]
        margin = constituency.pop("margin")
        constituency["min_inputs"] = max(1, count // 2 if margin is None else count - margin)
        constituency["assumed_known"] = constituency["min_inputs"] // 2


@twice
def regions_and_crashes(random):
    """Three nodes at a time fail through intake and the mix. All die during the embargo, and three over its end."""
    a, b, c, d, e, f, g, h, i = random.sample(range(9), 9)
    faults = [
        fault("kill", a, "open", 3, 4, disk="empty"),
        fault("pause", b, "open", 3, 5),
        fault("kill", c, "open", 4, 2, disk="restored"),
        fault("kill", d, "close", -random.random(), 2),
        fault("kill", e, "step:2", 0.1, 1, disk="old", snapshot="cutoff"),
        fault("cut", f, "step:5", 0, 4),
        *(fault("kill", node, "cutoff", 32, random.uniform(0, 2)) for node in range(11)),
        fault("kill", g, "cutoff", 43, 2 + random.random(), disk="empty"),
        fault("kill", h, "cutoff", 44, 1 + random.random(), disk="restored"),
        fault("pause", i, "cutoff", 44.9),
    ]
    return Scenario(faults, {"window_s": 30, "comments": "apart", "reveal_s": 45}, 40_000, divide=divide)


@scenario
def regions_and_liars(random):
    """Three liars, with clocks a month ahead, attack many tracks. Comments are together, so they come out by region."""
    a, b, c = random.sample(range(9), 3)
    faults = liar(a, "censor", "forge", "equivocate", "tag@step:3", "false-attest")
    faults += liar(b, "false-refuse", "ration", "false-loss", "false-attest", "false-tally")
    faults += liar(c, "admit-late", "forge", "identity", "false-attest", "bad-share")
    faults += [fault("skew", server, "cutoff", 1, by_ms=MONTH_MS) for server in (a, b, c)]
    return Scenario(faults, {"window_s": 30, "reveal_s": 35}, 30_000, divide=divide)


@scenario
def embargo_and_clocks(random):
    """Two liars and five honest nodes, one short of a quorum, think that the embargo is over. The others restart."""
    a, b = random.sample(range(9), 2)
    others = random.sample([node for node in range(11) if node not in (a, b)], 9)
    faults = liar(a, "forge", "false-tally", "false-attest") + liar(b, "forge", "slow-leader", "bad-share")
    ahead = {node: random.choice([60_000, MONTH_MS]) for node in (a, b, *others[:5])}
    faults += [fault("skew", node, "cutoff", 22, 20, by_ms=by_ms) for node, by_ms in ahead.items()]
    faults += [fault("kill", others[0], "cutoff", 26, 1), fault("kill", others[5], "cutoff", 28, 1, disk="empty")]
    faults += [fault("kill", node, "cutoff", 32, random.random()) for node in others[6:]]
    settings = {"window_s": 10, "comments": "apart", "reveal_s": 48, "strict_secrecy": True}
    return Scenario(faults, settings, 4000, divide=partial(divide, by_constituency=False))


@twice
def regions_flooded(random):
    """Browsers under every flood, with a liar, a pause and a lost disk, and then an embargo."""
    a, b, c = random.sample(range(9), 3)
    faults = [flood("all", 20, 60), *liar(a, "censor", "false-key", "replace@step:4")]
    faults += [fault("pause", b, "close", -random.uniform(3, 6), 10), fault("kill", c, "step:3", 0, 1, disk="restored")]
    settings = {"window_s": 35, "clients": "browsers", "think_s": 10, "comments": "apart", "reveal_s": 25}
    return Scenario(faults, settings, 3000, crowd_the_period(35_000), divide=divide)


@scenario
def killed_while_proving(random):
    """Three servers die again and again just after a step begins, when its output may have left without its proof."""
    disks = dict(zip(random.sample(range(9), 3), ("kept", "empty", "old")))
    faults = [
        fault("kill", server, f"step:{step}", random.uniform(0.05, 0.6), 0, disk=disk)
        for step in range(8)
        for server, disk in disks.items()
    ]
    few = partial(divide, shares=(70, 25, 5), margins={2: -1})
    return Scenario(faults, {"window_s": 25, "batches": 9}, 40_000, divide=few)


@scenario
def regions_remixed(random):
    """Three liars and a lost disk, as an embargo ends. Several tracks are mixed again, after a shortened wait."""
    return remixed(random, "decrypt")


@scenario
def remixed_under_embargo(random):
    return remixed(random, "step:6")


def remixed(random, moment, wait_ms=4000, shares=THIRTEEN):
    liars = neighbours(random)
    faults = lost_blobs(liars, (liars[-1] + 1) % 9, moment)
    # A rehearsal ignores `remix_after_ms`. It tells the checker what the flag was.
    settings = {"window_s": 10, "comments": "apart", "reveal_s": 30, "remix_after_ms": wait_ms}
    flags = ("--remix-after-ms", str(wait_ms), "--wait-for-mirrors")
    return Scenario(faults, settings, 4000, flags=flags, divide=partial(divide, shares=shares))


@scenario
def many_branches(random):
    """Sixty branches, of which a third are short by a few. A liar, a crash and a lost disk meet a hundred tracks."""
    shares = [random.randint(1, 30) for _ in range(60)]
    margins = {number: random.randint(-4, 1) for number in random.sample(range(60), 30)}
    margins[random.randrange(60)] = -1500
    a, b, c = random.sample(range(9), 3)
    faults = [*liar(a, "drop@step:2"), fault("kill", b, "step:4"), fault("kill", c, "decrypt", 0, 1, disk="empty")]
    branches = partial(divide, shares=shares, margins=margins)
    return Scenario(faults, {"window_s": 10, "comments": "apart"}, 3000, divide=branches)


@scenario
def no_pool_is_enough(random):
    """One constituency needs a larger crowd than all have together. The round must abort, with nothing decrypted."""
    faults = liar(random.randrange(9), "forge", "false-refuse")
    return Scenario(faults, {"window_s": 8, "reveal_s": 20}, 1000, divide=partial(divide, margins={4: -3000}))


@scenario
def small_regions(_):
    """The second constituency is short, and is pooled with the first. Every node is restarted during the embargo."""

    def restart(operators):
        operators.wait_until(11_000)
        operators.kill(range(5))
        operators.start(range(5))

    settings = SMALL | {"window_s": 4, "comments": "apart", "reveal_s": 6, "batches": 8}
    four = partial(divide, shares=(60, 5, 25, 10), margins={1: -1})
    return Scenario([], settings, 600, wiped_after_result=[1], operate=restart, divide=four)


def weigh(random: Random, settings: dict[str, Any], by_shares: bool = False) -> dict[str, Any]:
    """Three blocs in two colleges. The first has a pool of its own, and the last is open."""
    divided = divide(random, settings, shares=(50, 5, 35, 10), margins={1: -1})
    secret = {"assumed_known": 10, "min_inputs": 20}
    blocs = [
        {"constituencies": [0, 1], "weight": 1, "college": 0} | secret,
        {"constituencies": [2], "weight": 3, "college": 1} | secret,
        {"constituencies": [3], "weight": 40, "college": 0, "open": True, "assumed_known": 0, "min_inputs": 1},
    ]
    colleges: list[dict[str, Any]] = [{"name": "Investors"}, {"name": "Borrowers"}]
    half = {"needs": "more_than", "share": {"numerator": 1, "denominator": 2}, "of": "votes"}
    also = [half | {"college": 0, "of": "roll"}, half | {"college": 1}, half | {"by_head": True}]
    motion, *elections = divided["wording"]["questions"]
    motion["rule"] = {"decides": {"motion": half}, "also": also}
    for election in elections:
        election["rule"] = {"decides": {"seats": 2}}
        if by_shares or "ranked" in election["kind"]:
            del election["rule"]
    for college, numerator in zip(colleges, (2, 1)) if by_shares else ():
        college["share"] = {"numerator": numerator, "denominator": 3}
    return divided | {"weighting": {"blocs": blocs, "colleges": colleges}}


@scenario
def shares_and_liars(random: Random) -> Scenario:
    """Colleges with fixed shares, while two servers lie and a third loses its data."""
    a, b, c = random.sample(range(9), 3)
    faults = liar(a, "censor", "forge", "false-tally", "false-attest") + liar(b, "tag@step:1", "false-attest")
    faults += [fault("kill", c, "step:1", 0, 1, disk="empty")]
    return Scenario(faults, {"window_s": 20}, 5000, divide=partial(weigh, by_shares=True))


@scenario
def small_weights(_: Random) -> Scenario:
    return Scenario([fault("kill", 2, "open", 1)], SMALL | {"window_s": 4}, 600, divide=weigh)


def delegate(random: Random, settings: dict[str, Any], requests: list[dict[str, Any]]) -> None:
    """Leaves a tenth of the members out, and has a fifth of the others give a proxy. Some of those race their holder."""
    members = range(settings["members"])
    spoilers = {it["member"] for it in requests if it["do"] == "garbage"}
    electors = {member for member in members if member in spoilers or random.random() < 0.9}
    runs = [len(list(run)) for _, run in groupby(members, electors.__contains__)]
    runs = [0] * (0 in electors) + runs
    slots = " ".join(map(str, runs[: len(runs) // 2 * 2]))
    settings["electors"] = {"who": "Delegates", "members": len(electors), "slots": slots}
    givers = set(random.sample(sorted(electors), len(electors) // 5))
    others = [member for member in members if member not in givers]
    holders = {member: random.choice(others[::7]) for member in sorted(givers)}
    settings["proxies"] = {"most_each": len(holders), "held": [list(pair) for pair in holders.items()]}

    for request in [it for it in requests if it["do"] == "submit"]:
        member, chance = request["member"], random.random()
        if member in electors and member not in holders and chance > 0.02:
            continue
        request.pop("known", None)
        beside = request | {"id": len(requests), "via": random.randrange(settings["servers"])}
        if member not in electors:
            request["do"] = "outsider"
        elif member not in holders or chance < 0.1:
            by = next(other for other in others if other != holders.get(member))
            requests.append(beside | {"do": "pretender", "by": by, "at_ms": max(0, request["at_ms"] - 300)})
        elif chance < 0.5:
            requests.append(beside | {"do": "proxy", "comment": ""})
        else:
            request["do"] = "proxy"
    requests.sort(key=lambda request: request["at_ms"])


@twice
def delegates_and_liars(random: Random) -> Scenario:
    """Delegates and their holders vote by weight until the chair closes. Two servers lie, and a third dies twice."""
    a, b, c = random.sample(range(9), 3)
    faults = liar(a, "censor", "forge", "false-refuse") + liar(b, "admit-late", "false-consent", "false-tally")
    faults += [fault("kill", c, "open", random.uniform(8, 12), 2), fault("kill", c, "close", -random.random(), 3)]
    settings = {"window_s": 24, "chair_spares_s": 3600, "auto_extend_s": 120}
    return Scenario(faults, settings, 5000, divide=weigh, amend=delegate)


@scenario
def outage_at_a_chairs_close(random: Random) -> Scenario:
    """Every node dies after the chair has closed, and just before that takes effect. The servers must wait from there."""
    faults = [fault("kill", node, "close", -2, random.uniform(12, 15)) for node in range(11)]
    settings = {"window_s": 20, "chair_spares_s": 3600, "auto_extend_s": 120}
    return Scenario(faults, settings, 2000, amend=delegate)


@scenario
def small_delegates(_: Random) -> Scenario:
    return Scenario([fault("kill", 2, "open", 1)], SMALL | {"window_s": 4}, 600, divide=weigh, amend=delegate)
