"""Named rounds: their settings, faults and lies. Each is a function of a source of randomness."""

from dataclasses import dataclass, field
from functools import wraps

SCENARIOS = {}
QUESTIONS = [{"options": 3, "max": 1}, {"options": 12, "max": 4}, {"options": 4, "max": 3, "ranked": True}]
SMALL = {"servers": 4, "tolerate": 1, "batches": 4, "comment_bytes": 27, "closing_s": 4}


@dataclass
class Scenario:
    faults: list = field(default_factory=list)
    settings: dict = field(default_factory=dict)
    voters: int = 300
    more_requests: object = None
    # With either of these, the checker runs the nodes itself. `operate` is given them, and acts during the window.
    wiped_after_result: list = field(default_factory=list)
    operate: object = None
    # A second round on the same nodes. It gets the first one's faults, so it must last as long as they do.
    beside: object = None
    # More for `parmix-lab rehearse`.
    flags: tuple = ()
    # A function of the randomness and the settings. It gives the settings that divide the roll into constituencies.
    divide: object = None
    # A function of the randomness, the settings and the requests. It may change both.
    amend: object = None

    @property
    def has_answers_to_follow(self):
        """A meeting gets a follower of its answers, unless its nodes have certificates that `parmix` would refuse."""
        return self.divide and self.settings.get("comments") == "apart" and self.settings.get("clients") != "browsers"

    def round(self):
        usual = {"window_s": 16, "servers": 9, "tolerate": 3, "comment_bytes": 140, "give_up_s": 300}
        return {**usual, "questions": QUESTIONS, **self.settings}


def scenario(function):
    SCENARIOS[function.__name__.replace("_", "-")] = function
    return function


def twice(function):
    """Registers a scenario whose faults are timed from the close, and a twin that has them at the cutoff."""

    @wraps(function)
    def twin(random):
        made = function(random)
        made.faults = [line | {"after": "cutoff"} if line.get("after") == "close" else line for line in made.faults]
        return made

    SCENARIOS[function.__name__.removesuffix("_at_close").replace("_", "-") + "-at-cutoff"] = twin
    return scenario(function)


def fault(do, node, after, at_s=0, for_s=None, **more):
    lasts = {} if for_s is None else {"for_ms": int(1000 * for_s)}
    return {"after": after, "at_ms": int(1000 * at_s), "server": node, "do": do, **lasts, **more}


def liar(server, *lies):
    """Each lie is a name, or a name and a moment, as in `tag@step:4`."""
    parts = (lie.partition("@") for lie in lies)
    return [{"server": server, "do": "misbehave", "as": lie, **({"from": at} if at else {})} for lie, _, at in parts]


@twice
def crashes(random):
    """Three nodes at a time, in every way, through both rushes, the close, mixing and decryption."""
    a, b, c, d, e, f, g, h, i = random.sample(range(9), 9)
    faults = [
        fault("kill", a, "open", 3, 4, disk="empty"),
        fault("pause", b, "open", 3, 6),
        fault("cut", c, "open", 4, 6),
        fault("kill", d, "open", 19, 2, disk="old"),
        fault("kill", 9, "open", 19, 2, disk="restored"),
        fault("cut", e, "open", 19, 6, one_way=True),
        fault("slow", f, "open", 34, 6),
        fault("cut", g, "open", 34, 6, peers=[a, b, c, 10]),
        fault("kill", h, "open", 34, 1, disk="restored"),
        fault("kill", i, "close", -4),
        fault("pause", a, "close", -1, 3),
        fault("skew", 10, "close", -8, 9, by_ms=30_000),
        fault("kill", d, "step:2", 0.1, 1, disk="old", snapshot="cutoff"),
        fault("cut", e, "step:5", 0, 4),
        fault("kill", f, "decrypt"),
    ]
    return Scenario(faults, {"window_s": 60}, 200_000)


@scenario
def liars(random):
    """Three colluding servers, which attack intake and the board first and the mix later."""
    a, b, c = random.sample(range(9), 3)
    faults = liar(a, "censor", "false-key", "forge", "tag@step:1", "bad-share")
    faults += liar(b, "false-refuse", "equivocate", "false-attest", "replace@step:4")
    faults += liar(c, "censor", "identity", "ration", "false-accuse@step:6", "bad-share")
    return Scenario(faults, {"window_s": 60}, 200_000)


@twice
def crashes_and_liars(random):
    """Two liars attack the closing period and the mix, while a third node at a time crashes or stands still."""
    a, b, c, d, e, f = random.sample(range(9), 6)
    faults = liar(a, "bad-deal", "admit-late", "slow-leader") + liar(b, "last-moment", "censor", "tag@step:2")
    faults += [
        fault("kill", c, "open", 2, 3, disk="empty"),
        fault("pause", d, "open", 15, 5),
        fault("cut", 9, "open", 30, 5, one_way=True),
        fault("kill", e, "close", -random.random(), 1),
        fault("kill", f, "decrypt"),
    ]
    return Scenario(faults, {"window_s": 60}, 200_000)


@twice
def two_rounds(random):
    """The faults and lies of `crashes-and-liars` strike two rounds. The second is still open while the first mixes."""
    both = crashes_and_liars(random)
    both.beside = Scenario([], {"window_s": 90, "comments": "apart"}, 100_000)
    return both


@scenario
def four_restored(random):
    """Four of eleven lose their journals at once, in the window. The board must wait, and then go on with all."""
    faults = [fault("kill", node, "open", 15, 1, disk="restored") for node in random.sample(range(11), 4)]
    return Scenario(faults, {"window_s": 60}, 200_000)


def neighbours(random):
    first = random.randrange(9)
    return [(first + k) % 9 for k in range(3)]


@scenario
def neighbours_lost(random):
    """Three neighbours die in the last step of phase one, and their batches must be spread."""
    return Scenario([fault("kill", node, "step:3", 0.3) for node in neighbours(random)], {"window_s": 60}, 200_000)


@scenario
def neighbours_wiped(random):
    """Three neighbours lose their data in the last step of phase one, and again during decryption."""
    moments = [("step:3", 0.3), ("decrypt", 0.4)]
    faults = [fault("kill", node, *at, 0.2, disk="empty") for node in neighbours(random) for at in moments]
    return Scenario(faults, {"window_s": 60}, 200_000)


@scenario
def false_tallies(random):
    """Three neighbours shuffle truly but out of turn, so that they are still trusted when they miscount."""
    a, b, c = neighbours(random)
    faults = liar(a, "identity", "false-tally", "false-attest") + liar(b, "false-tally", "false-attest")
    return Scenario(faults + liar(c, "ration", "false-attest"), {"window_s": 60}, 200_000)


@scenario
def wiped_after_the_result(random):
    """Three neighbours lose their data as soon as any node has the result."""
    return Scenario([], {"window_s": 60}, 200_000, wiped_after_result=neighbours(random))


@scenario
def outputs_lost(_):
    """Far beyond T: every server loses its data at the result, so what no witness holds must be computed again."""
    return Scenario([], {"window_s": 60}, 200_000, wiped_after_result=list(range(9)))


def flood(kind, before_s, for_s):
    return {"after": "close", "at_ms": -1000 * before_s, "for_ms": 1000 * for_s, "do": "flood", "as": kind}


@scenario
def browsers_flooded(random):
    """Members with browsers, under every flood through the last minute, with a server dead, one cut off and one lying."""
    a, b, c = random.sample(range(9), 3)
    faults = [flood("all", 60, 100), fault("kill", a, "open", 10), fault("cut", b, "open", 20), *liar(c, "censor")]
    return Scenario(faults, {"window_s": 90, "clients": "browsers"}, 15_000)


@scenario
def small_browsers(_):
    """The flood is brief, and ends well before the close, so that two cores can play it."""
    return Scenario([flood("all", 9, 1)], SMALL | {"window_s": 10, "clients": "browsers", "think_s": 1})


def lost_blobs(liars, holder, moment):
    """The liars serve their blobs only to the next server. It loses its machine, and they fall silent."""
    faults = [line for server in liars for line in [*liar(server, "ration"), fault("pause", server, moment)]]
    return [*faults, fault("kill", holder, moment, 0, 0.5, disk="restored")]


@scenario
def remix(random):
    """Three liars and a lost disk, in decryption. Servers wait their full ten minutes before they mix again."""
    liars = neighbours(random)
    faults = lost_blobs(liars, (liars[-1] + 1) % 9, "decrypt")
    # The auditor may have had each blob before it was lost. The mirrors have not.
    return Scenario(faults, {"window_s": 60, "give_up_s": 2400}, 200_000, flags=("--wait-for-mirrors",))


@scenario
def small_remix(_):
    flags = ("--remix-after-ms", "2000", "--wait-for-mirrors")
    return Scenario(lost_blobs([1], 2, "decrypt"), SMALL | {"window_s": 4, "comments": "apart"}, flags=flags)


@scenario
def small_crashes(_):
    faults = [
        fault("kill", 0, "open", 1, 2, disk="empty"),
        fault("cut", 3, "open", 1, 3, one_way=True),
        fault("kill", 6, "open", 2),
        fault("kill", 1, "step:1", 0, 1, disk="old", snapshot="cutoff"),
        fault("pause", 4, "step:4", 0, 2),
    ]
    return Scenario(faults, {"window_s": 20, "closing_s": 5, "batches": 5})


@scenario
def small_liars(_):
    faults = liar(0, "censor", "tag") + liar(1, "false-refuse", "false-accuse") + liar(5, "bad-deal", "false-key")
    return Scenario(faults, {"window_s": 20, "batches": 5})


@scenario
def small_apart(_):
    faults = liar(0, "tag") + liar(5, "bad-share@comments") + [fault("kill", 3, "comments", 0, 1, disk="empty")]
    return Scenario(faults, {"window_s": 8, "closing_s": 4, "batches": 3, "comments": "apart"})


@scenario
def small_early(_):
    faults = liar(0, "tag") + [fault("kill", 3, "step:1", 0, 1, disk="empty")]
    return Scenario(faults, {"window_s": 12, "closing_s": 4, "early_seal_s": 2, "batches": 3, "comments": "apart"})


@scenario
def small_two_rounds(_):
    faults = [fault("kill", 2, "open", 1, 1, disk="empty"), fault("kill", 2, "step:1", 0, 1)]
    return Scenario(faults, SMALL | {"window_s": 8}, beside=Scenario([], SMALL | {"window_s": 12}))


@scenario
def small_aftermath(_):
    return Scenario([], {**SMALL, "window_s": 4}, wiped_after_result=[1])


@scenario
def small_blackout(_):
    """Every node dies at once, twice."""
    moments = [("open", 2), ("step:1", 0)]
    return Scenario([fault("kill", node, *moment, 1) for moment in moments for node in range(5)], SMALL)
