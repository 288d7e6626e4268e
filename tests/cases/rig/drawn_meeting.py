"""Holds a drawn vote with the commands of the guides, and compares all that declares its outcome with a count by hand."""

import json
import re
from collections import Counter
from pathlib import Path

from . import until
from .drawn_votes import OPTIONS, SHARES, Vote, draw, groups_in_csv, groups_of, outcome
from .guards import link_in, open_with_two_issuers, slot_of
from .office import words_of
from .society import HEAD, Office

TIMES = {
    "time": 'close = "in 1h"',
    "chair": 'close = "in 1h"\nchair_closes_from = "in 8s"\nchair_notice = "1s"',
    "series": 'close = "in 1h"',
}


class Meeting(Office):
    """The folder `first` has the roll, and a vote that is a day away. `floor` has the drawn one."""

    def __init__(self, vote: Vote) -> None:
        super().__init__()
        self.drawn, self.floor = vote, self.dir / "floor"
        self.issuers = ["first", "second"][: vote.issuers]
        self.links: dict[str, tuple[str, ...]] = {}

    def found_the_roll(self) -> None:
        rows = "id,name,class\n" + "".join(f"{id},Member {id},{home}\n" for id, home in self.drawn.first_homes.items())
        plan = {"members": rows, "open": "in 20h", "cutoff": "in 21h", "more": HEAD}
        if self.drawn.issuers == 2:
            self.links = open_with_two_issuers(self, **plan)[1]
        else:
            self.links = {id: (link,) for id, link in self.open_round("first", **plan)[1].items()}
        until("the desk to open", lambda: self.run("issuer", "amend", "1", "--set", "name=Ann", cwd="first").code == 0)
        for id, home in self.drawn.moved.items():
            self.links[id] = tuple(link_in(self.done(issuer, "move", id, "--to", home)) for issuer in self.issuers)
        for id in self.drawn.revoked:
            for issuer in self.issuers:
                self.done(issuer, "revoke", id)
        self.ok("new", "floor", "--after", "first", *["--meeting"] * (self.drawn.held_by == "series"))

    def write_plan(self, is_earlier: bool) -> None:
        vote, plan = self.drawn, self.floor / "round.toml"
        opens = "in 30m" if is_earlier and vote.earlier == "corrected" else "in 0s"
        times = TIMES["time" if is_earlier else vote.held_by]
        lines = re.findall(r"^(?:register|federation|ballot_page|checker_page|constituency_column) = .*", plan.read_text(), re.M)
        lines += [f'title = "Floor"\nopen = "{opens}"\n{times}\nclosing_period = "4s"\napprove_by = "in 0s"\nauto_extend = "off"']
        lines += ['fewest_ballots = 3\nlowest_turnout = "60%"', f"paper_ballots = {10 * bool(vote.on_paper)}"]
        if vote.electorate and not is_earlier:
            (self.floor / "some.csv").write_text("id\n" + "".join(f"{id}\n" for id in vote.electorate))
            lines.append(f'electorate = "Delegates"\nmembers = "some.csv"\nmember_count = {len(vote.electorate)}')
        if vote.holders:
            (self.floor / "proxies.csv").write_text("id,holder\n" + "".join(f"{id},{holder}\n" for id, holder in vote.holders.items()))
            lines.append(f'proxies = "proxies.csv"\nproxy_count = {len(vote.holders)}\nmost_proxies = 2')
        if vote.held_by == "series":
            lines.append(f'[series]\nleast_window = "1s"\nnotice = "1s"\nmajorities = ["{vote.rule}"]')
        else:
            lines.append(f'[[question]]\ntitle = "Merge?"\noptions = {json.dumps(OPTIONS)}\ncarried_by = "{vote.rule}"')
        for name, weight in vote.weights.items():
            lines.append(f"[constituency.{name}]\nweight = {weight}" + f'\nshare = "{SHARES[name]}"' * vote.has_shares)
        plan.write_text("\n".join(lines) + "\n")

    def is_proposed(self, is_earlier: bool = False) -> bool:
        self.write_plan(is_earlier)
        said = self.run("propose", cwd="floor", say="yes\nyes\n")
        if said.code != 0:
            # That is the only combination here which cannot be made right.
            assert self.drawn.on_paper and "paper ballots cannot be counted by weight" in said.err, said
        return said.code == 0

    def mark(self, ids: list[str]) -> None:
        for id in ids:
            self.done("first", "paper", id, "--desk", "hall", "--stub", id)

    def hold_earlier_round(self) -> None:
        self.approve(round := self.round_of("floor"))
        until("the earlier round's key", lambda: all(self.has_started("floor", name) for name in self.names))
        outsiders = [id for id in self.drawn.homes if id not in self.drawn.electors]
        if self.drawn.earlier == "aborted":
            self.await_opening("floor")
        self.mark(self.drawn.on_paper and self.drawn.on_paper + outsiders[:1])
        if self.drawn.earlier == "aborted":
            for name in self.names[:3]:
                self.run("abort", name, "--round", round, "--reason", "A mistake", say="yes\n")
            until("the abort", lambda: all(self.status(name, "floor").get("phase") == "aborted" for name in self.names))

    def open_the_vote(self) -> str:
        if self.drawn.held_by != "series":
            self.approve(round := self.round_of("floor"))
            self.await_opening("floor")
            self.mark([] if self.drawn.earlier else self.drawn.on_paper)
            return round
        for name in self.names:
            series = until("the series", lambda name=name: next((self.dir / name).glob("series/*/series.json"), None)).parent.name
            self.ok("approve", name, "--round", series, say="yes\n")
        call = ["chair", "call", "Merge?", "--carried-by", self.drawn.rule, "--json"]
        round = json.loads(until("the call", lambda: (said := self.run(*call, cwd="floor/chair")).code == 0 and said, 60).out)["round"]
        until("the opening", lambda: '"intake"' in self.run("status", "--json", "--url", self.urls["n1"], "--round", round).out)
        return round

    def cast_all(self, round: str) -> list[str]:
        """Returns the members whose ballots were refused."""
        vote, refused = self.drawn, []
        for id, answer in vote.answers.items():
            if id not in vote.on_paper + vote.in_the_room:
                first, *second = self.links[vote.holders.get(id, id)]
                more = [*(["--and", *second] if second else []), *(["--for", slot_of(self.links[id][0])] if id in vote.holders else [])]
                said = self.run("submit", first, *more, "--answer", answer, "--receipt", f"{id}.bin", "--url", self.urls["n1"], "--round", round)
                refused += [f"{id}: {said}"] * (said.code != 0)
        return refused

    def write_totals(self, round: str) -> None:
        tables = ""
        for source, ids in ("paper", self.drawn.on_paper), ("meeting", self.drawn.in_the_room):
            votes = ", ".join(f"{option} = {count}" for option, count in Counter(self.drawn.answers[id] for id in ids).items())
            tables += f'[[totals]]\nfrom = "{source}"\nquestion = 1\nballots = {len(ids)}\nvotes = {{ {votes} }}\n' * bool(ids)
        if tables:
            (self.floor / "totals.toml").write_text(f'round = "{round}"\n{tables}')

    def declare(self) -> dict[Path, str]:
        """What each command says, by the folder to which it has written the result."""
        if self.drawn.held_by == "time":
            self.close("floor")
        else:
            self.ok("chair", "close", cwd="floor/chair")
        said = {}
        if self.drawn.held_by != "time":
            text = self.ok("chair", "result", cwd="floor/chair").err
            said[next(self.floor.glob("chair/votes/*/result"))] = text
        if self.drawn.held_by != "series":
            said[self.floor / "result"] = self.ok("finish", cwd="floor").err
        return said


def faults_of(seed: int) -> list[tuple[bool, str]]:
    """Claims for `promises`."""
    vote = draw(seed)
    print(f"seed {seed}: {vote}")
    with Meeting(vote) as meeting:
        meeting.found_the_roll()
        if not meeting.is_proposed(bool(vote.earlier)):
            return []
        if vote.earlier:
            meeting.hold_earlier_round()
            assert meeting.is_proposed()
        round = meeting.open_the_vote()
        refused = meeting.cast_all(round)
        meeting.write_totals(round)
        right = outcome(vote, groups_of(vote))
        claims = [(not refused, f"seed {seed}: electors cannot vote: {refused}")]
        for folder, said in meeting.declare().items():
            report = words_of(folder / "report.html")
            entitled = int(re.search(r"without those revoked (\d+)", report)[1])
            declared = {
                "the command": re.search(r"Merge\?  (.*?)\.", said)[1],
                "the report": re.search(r"Merge\? (Carried|Lost)", report)[1],
                "a recount of counts.csv": outcome(vote, groups_in_csv(folder / "counts.csv", entitled)),
            }
            claims.append((set(declared.values()) == {right}, f"seed {seed}: by hand it is {right}, and {folder} has {declared}"))
            claims.append((entitled == len(vote.electors), f"seed {seed}: {len(vote.electors)} are entitled, and the report has {entitled}"))
            counted = sum(sum(group.votes.values()) for group in groups_in_csv(folder / "counts.csv", entitled))
            claims.append((counted == len(vote.answers), f"seed {seed}: {len(vote.answers)} have voted, and counts.csv has {counted}"))
        return claims
