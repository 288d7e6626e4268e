"""Rounds that set browsers, floods, a quiet board, extensions and lost disks against each other. Nine cores carry them."""

from .clients import KINDS
from .deadlines import crowd_every_step, crowd_the_period
from .scenarios import Scenario, fault, flood, liar, neighbours, scenario, twice


@twice
def flooded_at_close(random):
    """Browsers under every flood. One server hoards, one stands still, and one loses its machine."""
    a, b, c = random.sample(range(9), 3)
    faults = [flood("all", 25, 30), *liar(a, "last-moment", "false-refuse", "false-key")]
    faults += [fault("pause", b, "close", -random.uniform(5, 8), 12), fault("kill", c, "close", -15, 2, disk="restored")]
    return Scenario(faults, {"window_s": 45, "clients": "browsers", "think_s": 10}, 3000, crowd_the_period(45_000))


@scenario
def quiet_losses(random):
    """Three nodes lose disks while nobody votes. Three others then die, so a lone ballot needs the first three."""
    a, b, c, d, e, f = random.sample(range(11), 6)
    faults = [
        fault("kill", a, "open", 20, random.uniform(0, 3), disk="restored"),
        fault("kill", b, "open", 20 + random.random(), random.uniform(0, 3), disk="restored"),
        fault("kill", c, "open", 21, random.uniform(0, 3), disk="empty"),
        fault("kill", d, "open", 35),
        fault("pause", e, "open", 35),
        fault("cut", f, "open", 35),
    ]

    def more(clients):
        first = [clients.vote(random.uniform(0, 3000)) for _ in range(500)]
        for at_ms in (42_000, 50_000, 58_000):
            clients.vote(at_ms + random.randrange(1000))
        clients.add(54_000, "resend", of=first[0]["id"])
        # Nothing wakes the board for the close but its own clocks and these.
        last = [clients.vote(70_000 - random.randint(0, 140)) for _ in range(20)]
        for kind in KINDS:
            clients.mischief(kind, random.choice(last))

    return Scenario(faults, {"window_s": 70, "members": 1000}, 0, more)


@twice
def browsers_in_a_blackout(random):
    """Every node dies, two lose disks, and a liar wants the seal. Members go on until the new cutoff."""
    order, forger = random.sample(range(11), 11), random.randrange(9)
    lost = dict(zip([node for node in order if node != forger], ("empty", "restored")))
    faults = liar(forger, "forge", "admit-late", "false-refuse")
    faults += [fault("kill", node, "close", -4, 6 + turn, disk=lost.get(node, "kept")) for turn, node in enumerate(order)]

    def more(clients):
        for _ in range(1500):
            clients.vote(random.uniform(15_000, 85_000))["exact"] = True
        crowd_every_step(clients)

    settings = {"window_s": 15, "auto_extend_s": 60, "clients": "browsers", "think_s": 10, "members": 4000}
    return Scenario(faults, settings, 1000, more)


@scenario
def liars_and_lost_disks(random):
    """Two liars hide blobs and call for remixes, while a third server loses its disk in each part of the mix."""
    a, b, c, d, e = random.sample(range(9), 5)
    faults = liar(a, "censor", "ration", "false-loss", "false-tally")
    faults += liar(b, "slow-leader", "false-loss", "false-attest", "tag@step:5", "bad-share")
    faults += [
        fault("kill", d, "open", 8, 2, disk="restored"),
        fault("pause", e, "open", 20, 4),
        fault("kill", c, "step:2", 0.1, 1, disk="empty"),
        fault("kill", c, "decrypt", 0, 1, disk="old", snapshot="cutoff"),
        fault("kill", c, "comments", 1, 1, disk="restored"),
    ]
    return Scenario(faults, {"window_s": 40, "comments": "apart"}, 50_000)


@scenario
def rejoin_after_the_seal(random):
    """With three servers silent, a fourth loses its journal mid-mix and its blobs later. The board needs its vote."""
    *silent, unlucky = random.sample(range(9), 4)
    faults = [line for server in silent for line in liar(server, "silent")]
    faults += [
        fault("kill", unlucky, f"step:{random.randint(1, 6)}", 0, 1, disk="restored"),
        fault("kill", unlucky, "comments", 0, 1, disk="empty"),
    ]
    return Scenario(faults, {"window_s": 15, "comments": "apart"}, 8000)


@scenario
def quiet_without_cause(random):
    """Every node dies on an idle board, before the closing period. Neither that nor three liars may move the cutoff."""
    faults = [line for server in neighbours(random) for line in liar(server, "slow-leader", "forge")]
    faults += [fault("kill", node, "open", 4, random.uniform(0, 3)) for node in range(11)]

    def more(clients):
        for at_ms in (0, 25_000, 40_000, 55_000, 79_000):
            clients.vote(at_ms + random.randrange(500))

    return Scenario(faults, {"window_s": 80, "auto_extend_s": 60, "members": 100}, 0, more)
