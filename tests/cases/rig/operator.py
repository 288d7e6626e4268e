"""What the cases about the operator's and the organiser's tools share."""

import json
import re
import shutil
import time

from . import OLD_PARMIX, PARMIX_0_5, program, until
from .cluster import PLAN, Cluster

AT_ONCE = 'approve_by = "in 0s"\n'
# The servers extend in steps of 5 s, and allow 2 s for an extension to reach the board.
ROUNDING_MS = 10_000
ELECTION = '[[question]]\ntitle = "Chair"\noptions = ["Ann", "Bo", "Cy"]\nseats = 1\n'
MEETING = """title = "Congress"
help = "Ask at the desk."
open = "in 0s"
close = "in 50m"
closing_period = "5s"
approve_by = "in 0s"
lowest_turnout = "70%"
fewest_ballots = 6
ballot_page = "http://localhost:1/"
checker_page = "http://localhost:2/"
[series]
"""


def utc(ms):
    """A time as `--until` takes it."""
    return time.strftime("%Y-%m-%d %H:%M:%S+00:00", time.gmtime(ms // 1000))


class Bodies(Cluster):
    def later(self, folder, after, federation="federation", open="in 0s", cutoff="in 1h", more=AT_ONCE, tail=""):
        """Writes a later vote on the letters of the folder `after`."""
        self.ok("new", folder, "--after", after)
        file = self.dir / folder / "round.toml"
        register = re.search(r"^register = .*", file.read_text(), re.M)[0]
        more += f'\nauto_extend = "off"\n{register}\nfederation = "../{federation}"'
        plan = PLAN.format(open=open, cutoff=cutoff, fewest=1, more=more, tail=tail)
        file.write_text(plan.replace("Annual vote", f"The {folder} vote"))

    def propose(self, folder):
        """Says yes to the question about earlier paper ballots too. Returns the round's id."""
        self.ok("propose", cwd=folder, say="yes\nyes\n")
        return self.round_of(folder)

    def copy(self, folder, to):
        shutil.copytree(self.dir / folder, self.dir / to)

    def stop_all(self):
        for name in list(self.running):
            self.stop(name)

    def await_retirement(self, round, names=None):
        for name in names or self.running:
            until(f"{name} to retire the round", (self.dir / name / "rounds" / round / "retired").exists)

    def await_readiness(self, names=None):
        for name in names or self.running:
            until(f"{name} to be ready", lambda name=name: self.get(name, "/readyz"))

    def meeting(self, folder):
        """Has a series approved, and makes its letters. Returns its id, and the links."""
        self.ok("new", folder, "--meeting")
        (self.dir / folder / "members.csv").write_text("id,name\n" + "".join(f"{n},Member {n}\n" for n in range(1, 11)))
        (self.dir / folder / "round.toml").write_text(MEETING)
        self.ok("propose", cwd=folder, say="yes\n")
        for name in self.names:
            series = until("the proposal", lambda name=name: next((self.dir / name).glob("series/*/series.json"), None)).parent.name
            self.ok("approve", name, "--round", series, say="yes\n")
        return series, self.invite(folder)

    def round_of(self, folder):
        return re.search(r"\b[0-9a-f]{64}\b", self.ok("explain", "manifest.json", cwd=folder).out)[0]

    def await_opening(self, folder):
        def is_open(status):
            return status.get("phase") == "intake" and status["now_ms"] >= self.times(folder)["open_ms"]

        for name in self.running:
            until(f"{name} to open the vote", lambda name=name: is_open(self.status(name, folder)))

    def moves_its_cutoff(self, folder: str) -> bool:
        """Waits for the seal or an extension. A stall of the host after the close buys a new closing period, and no more."""
        close_ms, first_ms = (self.times(folder)[name] for name in ("close_ms", "cutoff_ms"))

        def is_too_late(status: dict) -> bool:
            woke_ms = 1000 * self.last_stall()
            return status["cutoff_ms"] > (woke_ms + first_ms - close_ms + ROUNDING_MS if woke_ms > close_ms else first_ms)

        def decided() -> dict | None:
            status = self.status("n0", folder)
            return status if status and (status["phase"] != "intake" or is_too_late(status)) else None

        return is_too_late(until("the seal or an extension", decided))

    def hold(self, folder, **plan):
        """Holds a whole vote, which ends in an hour by the nodes' clocks. Returns its id, and the links."""
        round, links = self.open_round(folder, **{"more": AT_ONCE} | plan)
        self.cast(folder, list(links.values())[:3])
        self.close(folder)
        return round, links

    def rejoin(self, name, folder, federation):
        if name in self.running:
            self.stop(name)
        self.join(name, folder, federation)
        self.start(name)

    def second_federation(self):
        """Makes n5, and a federation in which it takes the place of n3. Returns the id, and the nodes."""
        self.make_node("n5", 5)
        return self.make_federation("federation-2", ["n0", "n1", "n2", "n5"], ["n4"]), ["n0", "n1", "n2", "n5", "n4"]

    def replace_two_servers(self):
        """Has n5 and n6 join the second federation in place of n2 and n3, which go on running. Returns its nodes."""
        self.make_node("n5", 5)
        self.make_node("n6", 6)
        names = ["n0", "n1", "n5", "n6", "n4"]
        federation = self.make_federation("federation-2", names[:4], names[4:])
        for name in names:
            self.rejoin(name, "federation-2", federation)
        return names

    def change_bodies(self, folder, after, **plan):
        """Replaces n3 with n5 as docs/changing-bodies.md says, with a vote that opens in 70 minutes. Returns its id."""
        federation, names = self.second_federation()
        for name in names:
            self.rejoin(name, "federation-2", federation)
        self.later(folder, after, "federation-2", **{"open": "in 70m", "cutoff": "in 5h"} | plan)
        round = self.propose(folder)
        self.approve(round, names)
        for name in names:
            until("the successor to start", lambda name=name: self.get(name, self.path(folder) + "/v1/key"))
        return round

    def hand_over(self, name, home="annual"):
        return self.run("hand-over", name, "--to", f"{home}/successor.json", say="yes\n")

    def has_started(self, folder, name="n0"):
        return self.get(name, self.path(folder) + "/v1/key")

    def counts(self, folder, link):
        """Whether the open vote of a successor takes this code. Anything but a receipt or a refusal breaks the case."""
        said = self.vote(folder, link, "--round", self.round_of(folder))
        assert said.code in (0, 3), said
        return said.code == 0

    def wipe(self, names, backup="identity"):
        """These nodes lose their disks at once, and are restored. They are left stopped."""
        for name in names:
            if name in self.running:
                self.stop(name)
        for name in names:
            shutil.rmtree(self.dir / name)
            said = self.restore(name, backup)
            assert said.code == 0, said

    def make_federation(self, out, servers, witnesses):
        self.ids = getattr(self, "ids", {}) | {out: super().make_federation(out, servers, witnesses)}
        return self.ids[out]

    def rounds(self, name):
        """What `parmix rounds` lists, by id."""
        lines = map(json.loads, self.ok("rounds", name, "--json").out.splitlines())
        return {line.get("round") or line["series"]: line for line in lines}


class Old(Bodies):
    """A federation that begins on 0.3.0."""

    def __init__(self, *args):
        super().__init__(*args)
        self.parmix = OLD_PARMIX

    def upgrade(self):
        names = list(self.running)
        self.stop_all()
        self.parmix = str(program("parmix"))
        for name in names:
            self.start(name)


class From05(Old):
    """A federation that begins on 0.5.0."""

    def __init__(self, *args):
        super().__init__(*args)
        self.parmix = PARMIX_0_5
