"""Small rounds at the edges of what the documents allow, and rounds drawn at random."""

from .meetings import remixed
from .scenarios import SMALL, Scenario, fault, liar, scenario, twice

LIES = (
    "bad-deal censor false-refuse false-key false-accuse drop duplicate replace tag identity equivocate withhold "
    "false-attest bad-share silent forge ration"
).split()


@scenario
def nobody_votes(_):
    return Scenario([], {**SMALL, "window_s": 2}, 0)


@twice
def too_few(_):
    faults = liar(0, "forge", "false-accuse") + liar(1, "censor") + [fault("kill", 2, "close", -1)]
    return Scenario(faults, {"assumed_known": 300, "min_inputs": 320})


@scenario
def one_voter(_):
    return Scenario(liar(1, "drop"), {**SMALL, "window_s": 8, "batches": 512}, 1)


@scenario
def one_server(_):
    faults = [fault("kill", 0, "open", 1, 1), fault("kill", 0, "step:1", 0, 0)]
    return Scenario(faults, {"servers": 1, "tolerate": 0, "witnesses": 0, "questions": [], "comment_bytes": 1})


@scenario
def widest_ballot(_):
    questions = [{"options": 1000, "max": 1000}, {"options": 1, "max": 1}, {"options": 256, "max": 9, "ranked": True}]
    return Scenario(liar(2, "tag"), {**SMALL, "questions": questions, "comment_bytes": 1783})


@scenario
def many_batches(_):
    return Scenario([fault("kill", 1, "step:1", 0, 2, disk="empty")], {**SMALL, "batches": 40}, 1700)


@scenario
def fewest_servers(_):
    """With 2T+1 servers and T gone, every step and every vouch needs all who are left."""
    faults = liar(0, "withhold") + liar(3, "bad-deal") + [fault("kill", 6, "step:2")]
    shape = {"servers": 7, "witnesses": 4, "batches": 3}
    return Scenario([*faults, fault("kill", 1, "step:5", 0, 1, disk="empty")], shape)


@twice
def nine_alone(_):
    faults = [fault("kill", 0, "open", 3), fault("cut", 4, "close", -1), fault("kill", 8, "step:3", 0, 8, disk="empty")]
    return Scenario(faults, {"witnesses": 0, "batches": 3})


@scenario
def left_waiting(_):
    return Scenario([fault("kill", node, "open", 5) for node in (0, 4)], {**SMALL, "window_s": 6, "give_up_s": 8})


@scenario
def wiped_in_turn(_):
    """Each server loses its data during intake, and three at a time do so again during the mix."""
    faults = [fault("kill", node, "open", 2 * node, 0.5, disk="empty") for node in range(11)]
    faults += [fault("kill", node, f"step:{1 + node // 3 * 3}", 0, 0.5, disk="empty") for node in range(9)]
    return Scenario(faults, {"window_s": 26, "batches": 9})


@scenario
def holders_wiped(_):
    """Three of the four holders of a shuffle lose it while the fourth is away."""
    faults = [fault("kill", node, "step:1", 0, 0.5, disk="empty") for node in range(3)]
    return Scenario([*faults, fault("pause", 3, "step:1", 0, 6)], {"window_s": 5, "batches": 1})


@scenario
def three_restored(_):
    faults = [fault("kill", node, "open", 3, 1, disk="restored") for node in (0, 1, 9)]
    faults += [fault("kill", node, "step:4", 0, 1, disk="restored") for node in (4, 5, 6)]
    return Scenario(faults, {"window_s": 20, "batches": 9})


@twice
def killed_at_each_offer(random):
    """With one of three servers gone, nobody can take over from the one that keeps losing its disk."""
    disks = ["empty", "old", random.choice(["kept", "empty"])]
    faults = [fault("kill", 2, f"offer:{step}", 0, 0, disk=disk) for step, disk in enumerate(disks)]
    return Scenario([fault("kill", 0, "close"), *faults], {**SMALL, "servers": 3, "witnesses": 4, "window_s": 4})


@scenario
def restored_at_each_offer(_):
    faults = [fault("kill", step, f"offer:{step}", 0, 0, disk="restored") for step in (0, 3, 7)]
    return Scenario(faults, {"window_s": 4, "batches": 1})


@scenario
def three_wiped(random):
    moments = [("open", 3), ("step:4", 0)]
    faults = [fault("kill", node, *at, 1, disk="empty") for at in moments for node in random.sample(range(9), 3)]
    return Scenario(faults, {"window_s": 20, "witnesses": random.randrange(2), "batches": 3})


@twice
def blackout_and_wiped(_):
    """The power fails everywhere, and three come back without their disks."""
    disks = ["empty", "restored", "old"] + 8 * ["kept"]
    return Scenario([fault("kill", node, "close", -1, 3, disk=disk) for node, disk in enumerate(disks)], {"batches": 3})


def quorum_loses(disk):
    """Far more than T, so the round may wait; but it must not go on without the receipted ballots."""
    faults = [fault("kill", node, "open", 4, 1, disk=disk) for node in range(4)] + [fault("cut", 4, "open", 4, 10)]
    return Scenario(faults, {**SMALL, "window_s": 12, "give_up_s": 30})


@scenario
def quorum_wiped(random):
    return quorum_loses(random.choice(["empty", "old"]))


@scenario
def quorum_restored(_):
    return quorum_loses("restored")


@scenario
def too_many_liars(_):
    """Beyond the threat model, and known to fail: T+1 liars get a false shuffle accepted."""
    return Scenario(liar(0, "replace") + liar(1, "false-attest"), {**SMALL, "window_s": 4, "give_up_s": 30})


@scenario
def too_many_gone_in_the_mix(_):
    faults = [fault("kill", node, "step:2") for node in range(4)]
    return Scenario(faults, {"window_s": 4, "batches": 3, "give_up_s": 20})


@scenario
def flapping(_):
    faults = [fault("kill", node, "open", 1.3 * turn + 0.4 * node, 0.1) for turn in range(12) for node in range(3)]
    return Scenario(faults, {"window_s": 14, "batches": 3})


@scenario
def dead_before_opening(_):
    faults = [
        fault("kill", 0, "open", -3),
        fault("kill", 1, "open", -3, 4, disk="restored"),
        fault("cut", 2, "open", -3),
    ]
    return Scenario(faults, {"batches": 3})


@scenario
def stampede(_):
    """One member's many ballots at once, one ballot's many resends at once, and huge bodies."""

    def more(clients):
        first = clients.vote(1000)
        for _ in range(400):
            clients.add(1000, "submit", member=first["member"], **clients.ballot())
        second = clients.vote(2000)
        for at_ms in (2000, clients.window_ms, clients.window_ms + 15_000):
            for _ in range(300):
                clients.add(at_ms, "resend", of=second["id"])
        for length in (65_536, 262_145, 3_000_000):
            clients.add(500, "raw", hex="00" * length)

    return Scenario(liar(0, "false-refuse") + liar(1, "false-refuse") + liar(2, "false-refuse"), more_requests=more)


@scenario
def wrong_clocks(_):
    offsets = (3_600_000, -3_600_000, 900)
    return Scenario([fault("skew", node, "open", 1, by_ms=by) for node, by in zip((0, 1, 10), offsets)])


@scenario
def clocks_and_forgers(_):
    return Scenario(liar(0, "forge") + liar(1, "forge", "equivocate") + [fault("skew", 2, "open", 1, by_ms=-60_000)])


@scenario
def clock_jumps_back(_):
    """Every clock in turn leaps past the cutoff and returns."""
    faults = [fault("skew", node, "open", 6 * (node // 3), 1, by_ms=600_000) for node in range(11)]
    return Scenario(faults, {"window_s": 30})


@twice
def split_at_close(_):
    return Scenario([fault("cut", node, "close", -2, 6, peers=list(range(5, 11))) for node in range(5)])


@scenario
def deaf_servers(_):
    """Three servers can speak to everyone, and hear from nobody else."""
    faults = [fault("cut", node, "open", 2, one_way=True, peers=[0, 1, 2]) for node in range(3, 11)]
    return Scenario(faults, {"batches": 3})


@scenario
def half_connected(_):
    """Three servers reach only some of the others, each a different few."""
    faults = [fault("cut", node, "open", 2, peers=[3 + (3 * node + k) % 8 for k in range(3)]) for node in range(3)]
    return Scenario(faults, {"batches": 9})


@scenario
def rationed_then_lost(_):
    """Two liars leave few honest holders of their shuffles, and one of those loses its disk."""
    faults = liar(0, "ration", "identity") + liar(1, "ration", "withhold@step:2")
    return Scenario(faults + [fault("kill", 2, "step:2", 0, 1, disk="empty")], {"batches": 9})


@scenario
def branches_remixed(random):
    """One lost disk takes blobs of many tracks. The wait is long enough to show whether each has one of its own."""
    many = remixed(random, "decrypt", 20_000, [random.randint(5, 30) for _ in range(40)])
    many.settings |= {"comments": "together", "reveal_s": 0, "give_up_s": 900}
    many.voters = 2000
    return many


@scenario
def late_liars(_):
    faults = liar(0, "bad-share") + liar(1, "false-accuse@decrypt") + liar(2, "withhold@decrypt", "duplicate@step:7")
    return Scenario(faults, {"window_s": 5, "batches": 9})


def random_fault(random, node, nodes, steps):
    do = random.choice(["kill", "kill", "kill", "pause", "slow", "skew", "cut", "cut"])
    after = random.choice(["open", "close", "cutoff", "decrypt", *(f"step:{random.randrange(steps)}" for _ in range(3))])
    at_s = {"open": random.uniform(0, 8), "close": random.uniform(-2, 0), "cutoff": random.uniform(-2, 0)}.get(after, 0)
    more = {
        "kill": {"disk": random.choice(["kept", "empty", "old", "restored"])},
        "skew": {"by_ms": random.choice([-1, 1]) * random.choice([500, 2000, 100_000])},
        "cut": {"one_way": random.random() < 0.5},
    }.get(do, {})
    if more.get("disk") == "old" and after not in ("open", "close", "cutoff"):
        more["snapshot"] = random.choice(["open", "close", "cutoff"])
    if do == "cut" and random.random() < 0.5:
        more["peers"] = random.sample([peer for peer in range(nodes) if peer != node], random.randrange(1, nodes))
    return fault(do, node, after, at_s, random.choice([None, 0.05, 1, 4]), **more)


@scenario
def anything(random):
    """T nodes are bad, each in its own ways. The seed decides which, and the size of the round."""
    servers, tolerate, witnesses = random.choice([(3, 1, 1), (4, 1, 1), (5, 2, 3), (7, 3, 3), (9, 3, 1), (9, 3, 2)])
    faults = []
    for node in random.sample(range(servers), tolerate):
        if random.random() < 0.5:
            moments = ["", "", "@close", "@cutoff", "@step:1", f"@step:{tolerate + 1}"]
            faults += liar(node, *(lie + random.choice(moments) for lie in random.sample(LIES, 3)))
        else:
            faults += [random_fault(random, node, servers + witnesses, 2 * tolerate + 2) for _ in range(2)]
    shape = {"servers": servers, "tolerate": tolerate, "witnesses": witnesses, "batches": random.choice([1, 2, 9, 12])}
    return Scenario(faults, {**shape, "window_s": 13, "comment_bytes": random.choice([0, 26, 27, 140])})
