"""Rounds that attack the opening, the closing period and the start of decryption."""

from .rehearsal import moments_of
from .scenarios import SMALL, Scenario, fault, liar, scenario, twice
from .waiting import steps

WINDOW_S = 14
INTAKE_LIES = "censor false-refuse forge equivocate silent slow-leader admit-late last-moment".split()
INTAKE_LIES += "false-word withhold-word false-consent".split()


def closing_ms(settings):
    moments = moments_of(settings)
    return moments["cutoff"] - moments["close"]


def crowd_the_period(*closes_ms):
    """Adds ballots up to the very close, through the period, around the tolerance, and just beyond it."""

    def more(clients):
        period = closing_ms(clients.settings)
        spans = (-1000, 0), (-50, 0), (0, period), (period - 250, period + 2500), (period + 1001, period + 1100)
        for start, end in spans:
            for turn in range(clients.settings["members"] // 40):
                clients.vote(closes_ms[turn % len(closes_ms)] + clients.random.randint(start, end))["exact"] = True

    return more


def crowd_every_step(clients, base_ms=None):
    """The same at the cutoff and at each time that the servers may move it to."""
    period, base_ms = closing_ms(clients.settings), base_ms or moments_of(clients.settings)["cutoff"]
    later_ms = steps(base_ms, 1000 * clients.settings["auto_extend_s"])
    crowd_the_period(*(cutoff_ms - period for cutoff_ms in (base_ms, *later_ms)))(clients)


def around_the_period(faults, **settings):
    """There is an allowance, so that the seal needs the servers' word, and T faults are seen not to use it."""
    return Scenario(faults, {"window_s": WINDOW_S, "auto_extend_s": 60, **settings}, 4000, crowd_the_period(1000 * WINDOW_S))


def three(random, nodes=9):
    return random.sample(range(nodes), 3)


def last_seconds(random):
    return -random.uniform(0, 1.5)


@scenario
def calm(_):
    return around_the_period([])


@twice
def killed_at_close(random):
    return around_the_period([fault("kill", node, "close", last_seconds(random)) for node in three(random)])


@twice
def paused_at_close(random):
    """Three neighbours, so that a client's first four servers may hold only one that answers."""
    first, at_s = random.randrange(9), last_seconds(random)
    return around_the_period([fault("pause", (first + k) % 9, "close", at_s, 8) for k in range(3)])


@twice
def cut_at_close(random):
    cuts = [{}, {"one_way": True}, {"peers": random.sample(range(11), 5)}]
    nodes = random.sample([node for node in range(11) if node not in cuts[2]["peers"]], 3)
    return around_the_period([fault("cut", n, "close", last_seconds(random), 8, **how) for n, how in zip(nodes, cuts)])


@twice
def restarted_at_close(random):
    disks = zip(three(random), ("kept", "empty", "old"))
    return around_the_period([fault("kill", n, "close", random.uniform(-0.3, 0.8), 0, disk=disk) for n, disk in disks])


@scenario
def skewed_at_cutoff(random):
    offsets = zip(three(random), (4000, random.choice([-1500, 1500]), -4000))
    return around_the_period([fault("skew", node, "open", 0, by_ms=by_ms) for node, by_ms in offsets])


def three_liars(random, *lies):
    return around_the_period([line for server in three(random) for line in liar(server, *lies)])


@scenario
def censors(random):
    return three_liars(random, "censor")


@scenario
def slow_leaders(random):
    return three_liars(random, "slow-leader")


@scenario
def late_admitters(random):
    return three_liars(random, "admit-late")


@scenario
def hoarders(random):
    return three_liars(random, "last-moment")


@scenario
def false_witnesses(random):
    return three_liars(random, "withhold-word", "false-consent")


@twice
def any_three_at_close(random):
    """Each of three nodes fails or lies in its own way. The seed decides how, and when."""
    faults = []
    for node in three(random, 11):
        if node < 9 and random.random() < 0.5:
            faults += liar(node, random.choice(INTAKE_LIES))
        else:
            do = random.choice(["kill", "pause", "cut", "slow", "skew"])
            more = {
                "kill": {"disk": random.choice(["kept", "empty", "old", "restored"])},
                "cut": {"one_way": random.random() < 0.5},
                "skew": {"by_ms": random.choice([-1, 1]) * random.choice([600, 2000, 100_000])},
            }.get(do, {})
            faults.append(fault(do, node, "close", random.uniform(-3, 1), random.choice([0.3, 1, 4, None]), **more))
    return around_the_period(faults)


@scenario
def absent_from_setup(random):
    return around_the_period([fault("kill", node, "setup") for node in three(random)])


@scenario
def silent_from_setup(random):
    return three_liars(random, "silent@setup")


@scenario
def cheats_at_setup(random):
    a, b, c = three(random)
    return around_the_period(liar(a, "bad-deal") + liar(b, "silent@setup") + [fault("kill", c, "setup")])


@twice
def latecomers(random):
    """Three servers miss key generation, and three dealers then leave, so the result needs a latecomer's share."""
    servers = random.sample(range(9), 6)
    faults = [fault("kill", node, "setup", 0, 25) for node in servers[:3]]
    faults += [fault("kill", node, "close", -1) for node in servers[3:]]
    return Scenario(faults, {"window_s": 32}, 4000, crowd_the_period(32_000))


@twice
def strict(random):
    """Strict secrecy, with the fewest servers that can confirm, and a restart between the two confirmations."""
    a, b, c = three(random)
    faults = [
        fault("kill", a, "close", -1),
        fault("kill", b, "step:3"),
        fault("kill", c, "comments", 0, 1, disk="empty"),
    ]
    return around_the_period(faults, strict_secrecy=True, comments="apart")


@twice
def strict_waits(random):
    """With three servers gone the round must seal and mix, and then wait without decrypting."""
    faults = [fault("kill", node, "close", -1) for node in three(random)]
    return around_the_period(faults, strict_secrecy=True, give_up_s=20)


@scenario
def stalled(random):
    """Four nodes are away for 12 s, in different ways, and the others must say so."""
    ways = zip(("kill", "pause", "cut", "kill"), random.sample(range(11), 4))
    faults = [fault(do, node, "open", 2, 12) for do, node in ways]
    return Scenario(faults, {"window_s": 24}, 2000, crowd_the_period(24_000))


def with_extension(operate, window_s, cutoff_s, voters, **settings):
    def more(clients):
        for _ in range(clients.settings["members"] // 25):
            clients.vote(1000 * clients.random.uniform(window_s, cutoff_s))["exact"] = True
        crowd_the_period(1000 * cutoff_s - closing_ms(clients.settings))(clients)

    return Scenario([], {"window_s": window_s, **settings}, voters, more, operate=operate)


@scenario
def extended(random):
    """Five servers extend the cutoff. Four then ask for more, which is not enough."""

    def operate(operators):
        operators.extend(random.sample(range(9), 5), 30_000)
        operators.extend(random.sample(range(9), 4), 40_000)

    return with_extension(operate, 12, 30, 3000)


def extend_in_outage(down, signers, cutoff_s):
    """The board is down from 1 s until the operators, who begin after the cutoff and its tolerance, have signed."""

    def operate(operators):
        operators.wait_until(1000)
        operators.kill(down)
        times = operators.onlooker.times
        operators.wait_until(times["cutoff_ms"] - times["open_ms"] + 2000)
        operators.extend(signers, 1000 * cutoff_s)
        operators.start(down)

    return operate


@scenario
def extended_in_outage(random):
    servers = random.sample(range(9), 9)
    return with_extension(extend_in_outage(servers[:4], servers[4:], 42), 10, 42, 3000)


@scenario
def small_extended(_):
    return with_extension(extend_in_outage([0, 4], [1, 2, 3], 28), 10, 28, 300, **SMALL)


@scenario
def extended_by_hand_and_then_down(random):
    """Operators extend further than the allowance reached. Every node then dies over the new close and cutoff."""

    def operate(operators):
        operators.extend(random.sample(range(9), 5), 50_000)
        operators.wait_until(43_000)
        operators.kill(range(11))
        operators.wait_until(52_000)
        operators.start(range(11))

    settings = {"window_s": 10, "closing_s": 5, "auto_extend_s": 30}
    return Scenario([], settings, 3000, lambda clients: crowd_every_step(clients, 50_000), operate=operate)


@twice
def auto_extended(random):
    """Every node dies just before, and they come back one by one."""
    order = enumerate(random.sample(range(11), 11))
    faults = [fault("kill", node, "close", -4, 6 + turn) for turn, node in order]
    return Scenario(faults, {"window_s": 12, "auto_extend_s": 40}, 3000, crowd_every_step)


@twice
def shared_trouble(random):
    """Four servers stand still, too briefly for the other five to miss them."""
    faults = [fault("pause", server, "close", -0.45, 0.35) for server in random.sample(range(9), 4)]
    return Scenario(faults, {"window_s": 12, "auto_extend_s": 20}, 3000, crowd_every_step)


@twice
def liars_and_the_first_back(random):
    """Three liars say that they were well. They, both witnesses and the first three back from an outage are a quorum."""
    servers = random.sample(range(9), 9)
    faults = [line for server in servers[:3] for line in liar(server, "false-word", "censor")]
    faults += [fault("kill", server, "close", -2, 13 if turn < 3 else 19) for turn, server in enumerate(servers[3:])]
    return Scenario(faults, {"window_s": 12, "auto_extend_s": 60}, 3000, crowd_every_step)


def with_browsers_cut_off(around_s, rate, **settings):
    """No member reaches a node from so long before the close until as long after it. So many come in a second."""
    window_s = around_s + 40

    def more(clients):
        for _ in range(rate * window_s):
            clients.vote(1000 * clients.random.uniform(0, window_s))

    cut = {"do": "cut-members", "after": "close", "at_ms": -1000 * around_s, "for_ms": 2000 * around_s}
    members = max(2500, 2 * rate * window_s)
    usual = {"window_s": window_s, "auto_extend_s": 5400, "clients": "browsers", "members": members, "abandoned_share": 0.02}
    return Scenario([cut], usual | settings, 0, more)


@scenario
def members_cut_off(_):
    return with_browsers_cut_off(20, 8)


@scenario
def members_cut_off_for_twenty_minutes(_):
    return with_browsers_cut_off(600, 6)


@scenario
def small_auto_extended(_):
    """The outage covers the close, and most of the period."""
    faults = [fault("kill", node, "close", -4, 7.5 + node / 2) for node in range(5)]
    return Scenario(faults, SMALL | {"window_s": 8, "auto_extend_s": 18}, 300, crowd_every_step)


@scenario
def small_latecomer(_):
    """Server 0 misses key generation. Server 1 then leaves, so the result needs the share of server 0."""
    faults = [fault("kill", 0, "setup", 0, 12), fault("kill", 1, "close", -1)]
    return Scenario(faults, SMALL | {"servers": 3, "witnesses": 1, "window_s": 18})


@scenario
def small_strict(_):
    faults = [fault("skew", 1, "open", 0, by_ms=-5000)]
    return Scenario(faults, SMALL | {"window_s": 10, "strict_secrecy": True, "comments": "apart"})
