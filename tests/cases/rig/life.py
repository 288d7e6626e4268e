"""What the cases about a round's life on a register share."""

import json
import re
import shutil
import subprocess
import time

from . import until, within
from .cluster import PLAN, STOPPED, Cluster, Said

MEETING = """title = "Annual congress"
help = "Ask at the desk in the hall."
open = "{open}"
close = "in 6h"
lowest_turnout = "70%"
fewest_ballots = 1
closing_period = "5s"
auto_extend = "off"
ballot_page = "http://localhost:1/"
checker_page = "http://localhost:2/"
{more}
[series]
least_window = "2s"
notice = "1s"
{series}
"""


class Life(Cluster):
    @property
    def server_names(self):
        return self.names[: self.servers]

    def attempt(self, seconds, *args, **how):
        """As `run`, but a command that is still running after so long has the code None."""
        try:
            return self.run(*args, timeout=seconds, **how)
        except subprocess.TimeoutExpired as late:
            out, err = ((text or b"").decode(errors="replace") for text in (late.stdout, late.stderr))
            return Said(subprocess.CompletedProcess(args, None, out, err))

    def later(self, folder, first, open="in 0s", cutoff="in 1h", fewest=1, more="", tail=""):
        """A folder for a later vote on the letters of `first`."""
        self.ok("new", folder, "--after", first)
        more += f'\nregister = "../{first}"' + ("" if "auto_extend" in more else '\nauto_extend = "off"')
        plan = PLAN.format(open=open, cutoff=cutoff, fewest=fewest, more=more, tail=tail)
        (self.dir / folder / "round.toml").write_text(plan.replace("Annual vote", f"The vote {folder}"))

    def register(self, folder):
        """The id of the register of a folder's round or series."""
        series = self.dir / folder / "series.json"
        if series.exists():
            return json.loads(series.read_text())["template"]["register"]
        return json.loads((self.dir / folder / "manifest.json").read_text())["register"]

    def board(self, register, name="n1"):
        return json.loads(self.get(name, f"/registers/{register[:16]}/v1/status") or "{}")

    def standing(self, register, id, name="n1"):
        board = self.board(register, name)
        return next((it["standing"] for it in board.get("rounds", [])[::-1] + board.get("series", []) if it["id"] == id), None)

    def await_standing(self, register, id, *wanted, name="n1", seconds=90):
        until(f"{id[:12]} to be {wanted}", lambda: self.standing(register, id, name) in wanted, seconds)
        height = self.board(register, name).get("height", 0)
        self.let_all(lambda other: self.board(register, other).get("height", height) >= height)
        if wanted == ("retired",):
            # A node's folder follows its board.
            within(5, (self.dir / name / "rounds" / id / "key-retired").exists)

    def await_proposal(self, name, round):
        until(f"{name} to hold the proposal", (self.dir / name / "rounds" / round / "manifest.json").exists)

    def decline(self, name, round):
        self.await_proposal(name, round)
        return self.ok("retire", name, "--round", round, "--remove")

    def stops(self, name):
        """The lines in which a node says that a register has stopped."""
        return [line for line in self.log(name).splitlines() if STOPPED in line]

    def new_meeting(self, folder, members=4, open="in 0s", more="", series="", after=None):
        self.ok("new", folder, "--meeting", *(["--after", after] if after else []))
        if after:
            more += f'\nregister = "../{after}"'
        else:
            rows = "".join(f"{number},Member {number}\n" for number in range(1, members + 1))
            (self.dir / folder / "members.csv").write_text("id,name\n" + rows)
        (self.dir / folder / "round.toml").write_text(MEETING.format(open=open, more=more, series=series))

    def propose_series(self, folder):
        return re.search(r"^Series (\w{64})", self.ok("propose", cwd=folder, say="yes\n").out, re.M)[1]

    def await_series(self, name, series):
        until(f"{name} to hold the series", (self.dir / name / "series" / series / "series.json").exists)

    def approve_series(self, series, names=None):
        for name in names or self.names:
            self.await_series(name, series)
            self.ok("approve", name, "--round", series, say="yes\n")

    def open_meeting(self, folder, **plan):
        """Returns the series' id, and the links."""
        self.new_meeting(folder, **plan)
        series = self.propose_series(folder)
        self.approve_series(series)
        links = self.invite(folder)
        self.await_prekeys(folder, self.servers)
        return series, links

    def await_prekeys(self, folder, servers):
        until("the prekeys", lambda: len(self.board(self.register(folder)).get("prekeys", [])) >= servers, 60)

    def call(self, folder, question, *more):
        """Returns the called round's id."""
        return json.loads(self.ok("chair", "call", question, "--json", *more, cwd=f"{folder}/chair").out)["round"]

    def vote_in(self, round, link, answer="For", via="n1"):
        receipt = self.dir / f"receipt-{time.monotonic_ns()}.bin"
        return self.run("submit", link, "--answer", answer, "--receipt", receipt, "--url", self.urls[via], "--round", round, "--patience", 20)

    def hold(self, folder, question, links, answer="For"):
        """Calls a vote, has all vote, and closes it. Returns its id."""
        round = self.call(folder, question)
        self.await_standing(self.register(folder), round, "open")
        for link in links.values():
            said = self.vote_in(round, link, answer)
            assert said.code == 0, said
        self.ok("chair", "close", cwd=f"{folder}/chair")
        return round

    def skip_to(self, ms):
        self.skip(ms / 1000 - time.time())

    def await_board(self, register, seconds=90):
        until("every node to run the board", lambda: all(self.board(register, name).get("caught_up") for name in self.running), seconds)

    def signal(self, sign, *names):
        for name in names:
            self.running[name].send_signal(sign)

    def lose_disk(self, name, backup="identity"):
        """Restores a node as operator.md says, and starts it."""
        self.stop(name)
        shutil.rmtree(self.dir / name)
        assert self.restore(name, backup).code == 0
        self.start(name)

    def hold_embargoed(self, declining):
        """Holds a later vote, which these nodes decline, up to its embargo. It is extended twice. Returns the links."""
        _, links = self.open_round("annual", members=4)
        register = self.register("annual")
        self.cast("annual", links.values())
        self.close("annual")
        self.later("autumn", "annual", open="in 2h", cutoff="in 3h", more='latest_cutoff = "in 4h"\nembargo_until = "in 6h"')
        round = self.propose("autumn")
        for name in declining:
            self.decline(name, round)
        self.approve(round, ["n1", "n2", "n3"])
        self.skip(7300)
        self.await_standing(register, round, "open")
        self.cast("autumn", links.values())

        def rest():
            # A node tidies its folder every five seconds.
            time.sleep(2)
            self.await_board(register)
            time.sleep(6)

        for minutes in 10, 20:
            rest()
            for name in "n1", "n2", "n3":
                self.run("extend", name, "--round", round, "--until", utc(self.times("autumn")["cutoff_ms"] + minutes * 60_000))
        rest()
        self.skip(4.5 * 3600)
        until("the embargo", lambda: self.status("n1", "autumn").get("phase") == "embargoed", 90)
        rest()
        return links


def utc(ms):
    return time.strftime("%Y-%m-%d %H:%M:%S[UTC]", time.gmtime(ms // 1000))
