"""What the cases about results share: small elections, plain text from a report, and a browser."""

import contextlib
import html
import json
import re
from concurrent.futures import ThreadPoolExecutor

from . import until
from .chromium import open_chromium
from .cluster import PLAN, Cluster


def election(options, seats, title="Who should sit on the council?", ranked=True, method=None, reserved=None):
    """A question for round.toml. `reserved` names the candidates for whom one seat is kept."""
    text = f'\n[[question]]\ntitle = "{title}"\noptions = {json.dumps(options)}\nseats = {seats}\n'
    text += f"rank_up_to = {len(options)}\n" if ranked else ""
    text += f'method = "{method}"\n' if method else ""
    if reserved:
        text += f'reserved = [{{ category = "Young members", seats = 1, options = {json.dumps(reserved)} }}]\n'
    return text


def ranking(options, names):
    """ "Ann Ed" as `parmix submit` takes it."""
    return ",".join(str(options.index(name) + 1) for name in names.split())


def text_of(path):
    """The words of a report."""
    page = re.sub(r"<style>.*?</style>", "", path.read_text(), flags=re.S)
    return re.sub(r"[ \t]+", " ", html.unescape(re.sub(r"<[^>]+>", " ", re.sub(r"</?bdi>", "", page))))


class Votes(Cluster):
    def cast_all(self, folder, links, ballots, comments=None):
        """Each ballot has an answer for every question, the rig's first motion included."""

        def cast(number):
            first, *rest = ballots[number]
            more = [word for answer in rest for word in ("--answer", answer)]
            more += ["--comment", comments[number]] if comments else []
            said = self.vote(folder, links[str(number + 1)], *more, answer=first)
            assert said.code == 0, said

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(cast, range(len(ballots))))

    def hold(self, folder, ballots, comments=None, **plan):
        """Holds a whole vote, up to `parmix finish`. Returns its id and the links."""
        round, links = self.open_round(folder, members=max(10, len(ballots)), **plan)
        self.cast_all(folder, links, ballots, comments)
        self.close(folder)
        self.ok("finish", cwd=folder)
        return round, links

    def counts(self, folder):
        """The ranked counts, as `parmix verify` gives them."""
        return json.loads(self.ok("verify", "record", "--json", cwd=folder).out)["winners"]

    def abort(self, folder, round):
        """Aborts a round, and sets its files aside as the guide says."""
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda name: self.run("abort", name, "--round", round, "--reason", "A mistake", say="yes\n"), self.names[:3]))
        until("the abort", lambda: self.status("n0", folder).get("phase") == "aborted")
        said = self.run("finish", cwd=folder)
        assert said.code == 5, said
        (self.dir / folder / "aborted").mkdir()
        for name in "record", "result":
            (self.dir / folder / name).rename(self.dir / folder / "aborted" / name)

    def wait_open(self, folder):
        until("the opening", lambda: all(self.status(name, folder).get("phase") == "intake" for name in self.running))

    def wait_verified(self, folder, name="n0"):
        until("the node's own check", lambda: self.status(name, folder).get("mirror", {}).get("state") == "verified")

    def public_page(self, folder, name="n0"):
        return self.urls[name] + self.path(folder) + "/"


@contextlib.contextmanager
def browser(locale="en-GB"):
    """A page in Chromium. `page.errors` has what its scripts threw or logged as errors."""
    with open_chromium() as chromium:
        page = chromium.new_context(locale=locale, timezone_id="UTC").new_page()
        page.set_default_timeout(60_000)
        page.errors = []
        page.on("pageerror", lambda error: page.errors.append(str(error)))
        page.on("console", lambda line: line.type == "error" and page.errors.append(line.text))
        yield page


def words(page):
    """What the page shows, with everything unfolded."""
    page.evaluate("document.querySelectorAll('details:not(.others)').forEach(it => it.open = true)")
    return page.inner_text("body")


def shows(page, pattern, seconds=60):
    """The page's words once they match, or None."""
    for _ in range(seconds * 4):
        if re.search(pattern, words(page)):
            return words(page)
        page.wait_for_timeout(250)
    return None


VERDICTS = "The count is right|The vote was called off|fails the check|Nothing is proved yet"


def audit_saved(page, audit_page, record, seconds=30):
    """What the audit page says in the end about a record's folder."""
    page.goto(audit_page.as_uri())
    page.wait_for_selector("#folder", state="attached")
    page.wait_for_timeout(2000)
    page.set_input_files("#folder", str(record))
    start = "Verify this record"
    if start in (shows(page, f"{start}|not the record of|{VERDICTS}", seconds) or ""):
        page.get_by_role("button", name=start).click()
        shows(page, VERDICTS)
    return words(page)


def audit_served(page):
    """Presses the button that checks the offered round from the nodes, and returns the verdict's words."""
    page.get_by_role("button", name="Verify everything").click()
    text = shows(page, VERDICTS)
    assert text, words(page)
    return text


MEETING = """title = "Annual congress"
help = "Ask at the desk."
open = "in 0s"
close = "in 5h"
closing_period = "5s"
lowest_turnout = "70%"
fewest_ballots = 1
ballot_page = "http://localhost:1/"
checker_page = "http://localhost:2/"

[series]
least_window = "5s"
notice = "1s"
"""


def open_meeting(cluster, members=4):
    """Sets up a series in the folder `congress`. Returns the links."""
    cluster.ok("new", "congress", "--meeting")
    (cluster.dir / "congress/members.csv").write_text("id,name\n" + "".join(f"{n + 1},Member {n + 1}\n" for n in range(members)))
    (cluster.dir / "congress/round.toml").write_text(MEETING)
    cluster.ok("propose", cwd="congress", say="yes\n")
    for name in cluster.names:
        until(f"{name} to approve", lambda name=name: cluster.run("approve", name, say="yes\n").code == 0, 30)
    return cluster.invite("congress")


def call_and_cast(cluster, links, *how):
    """The chair calls a motion, and every member votes for it. Returns the round's id."""

    def call():
        said = cluster.run("chair", "call", "Amendment 4", "--carried-by", "more than half of the votes", "--json", *how, cwd="congress/chair")
        return said.code == 0 and json.loads(said.out)["round"]

    round = until("the servers' keys", call, 30)
    until("the round on n0", lambda: cluster.get("n0", f"/v1/manifest?round={round}"), 30)
    for member, link in links.items():
        cluster.ok("submit", link, "--answer", "For", "--url", cluster.urls["n0"], "--round", round, "--receipt", f"{round:.8}-{member}.bin")
    return round


def propose_later(cluster, folder, after, title, open, cutoff, more=""):
    """Proposes a further vote with the letters of the folder `after`. Returns its id."""
    cluster.ok("new", folder, "--after", after)
    plan = cluster.dir / folder / "round.toml"
    home = re.search(r"^register = .*", plan.read_text(), re.M)[0]
    text = PLAN.format(open=open, cutoff=cutoff, fewest=1, more=f'{home}\nauto_extend = "off"\n{more}', tail="")
    plan.write_text(text.replace("Annual vote", title))
    return cluster.propose(folder)
