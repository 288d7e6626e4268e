"""A cluster with hosted pages, and phones in Chromium."""

import csv
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from playwright.sync_api import Error, sync_playwright

from . import until
from .chromium import launch
from .cluster import Cluster
from .guards import open_with_second

BALLOT, CHECKER = "http://localhost:8001/", "http://localhost:8002/"
CONSOLE, PASSWORD = "http://127.0.0.1:8600/", "correct horse battery"
PAGES = f'help = "Call 0800 123 456."\nballot_page = "{BALLOT}"\nchecker_page = "{CHECKER}"\nfewest_ballots = 1\nmin_cell = 1\n'
MOTION = '[[question]]\ntitle = "Do you accept the agreement?"\noptions = ["Yes", "No"]\ncarried_by = "more than half of the votes"\n'
PHONE = dict(viewport={"width": 390, "height": 664}, is_mobile=True, has_touch=True, locale="en-GB", timezone_id="UTC")


class Phone:
    def __init__(self, context, url):
        self.context, self.page = context, context.new_page()
        self.page.on("dialog", lambda dialog: dialog.accept())
        self.page.goto(url)

    def text(self):
        try:
            return re.sub(r"\s*\n\s*", " | ", self.page.inner_text("body")).replace("Secret ballot | English | Français | ", "")
        except Error:
            return ""

    def wait(self, seconds):
        self.page.wait_for_timeout(seconds * 1000)

    def shows(self, pattern, seconds=30):
        end = time.monotonic() + seconds
        while not re.search(pattern, self.text()):
            if time.monotonic() > end:
                return False
            self.wait(0.2)
        return True

    def sees(self, pattern, seconds=60):
        assert self.shows(pattern, seconds), f"waited for {pattern!r}, and saw {self.text()!r}"
        return self

    def press(self, name):
        button = self.page.get_by_role("button", name=name)
        button.wait_for()
        self.wait(1.2)  # A new screen takes no tap for a second.
        button.click()

    def review(self, answer):
        self.sees("Review my ballot").wait(1.2)
        self.page.get_by_role("radio", name=answer, exact=True).check()
        self.page.get_by_role("button", name="Review my ballot").click()
        return self.sees("Cast my ballot")

    def cast(self, answer):
        self.review(answer).press("Cast my ballot")
        return self.sees("Your ballot is cast")

    def number(self):
        return re.search(r"Voter number (\d+)", self.sees(r"Voter number \d").text())[1]

    def open(self, url):
        self.page.goto("about:blank")
        self.page.goto(url)
        return self


class Hall(Cluster):
    """The pages are those of the folder `vote`."""

    def __enter__(self):
        super().__enter__()
        self.host(8001, "ballot.html")
        self.host(8002, "checker.html")
        self.playwright = sync_playwright().start()
        self.browser = launch(self.playwright, "--disable-gpu")
        return self

    def __exit__(self, *_):
        self.browser.close()
        self.playwright.stop()
        super().__exit__()
        shutil.rmtree(self.dir, ignore_errors=True)

    def host(self, port, name):
        file = self.dir / "vote/pages" / name

        class Host(BaseHTTPRequestHandler):
            def do_GET(self):
                self.send_response(200)
                self.send_header("Content-Type", "text/html; charset=utf-8")
                self.send_header("Cache-Control", "max-age=300, no-transform")
                self.end_headers()
                self.wfile.write(file.read_bytes())

            def log_message(self, *_):
                pass

        threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", port), Host).serve_forever, daemon=True).start()

    def phone(self, url, **options):
        return Phone(self.browser.new_context(**{**PHONE, **options}), url)

    def plan(self, folder="vote", title="Annual vote", open="in 0s", close="in 1h", more="", questions=MOTION, is_brief=True):
        """Writes, proposes and approves a vote, or a correction of it. Returns its id. A brief one is sealed 10 s after its close."""
        if is_brief and "closing_period" not in more:
            more = f'closing_period = "10s"\n{more}'
        if not (self.dir / folder).exists():
            self.ok("new", folder, *([] if folder == "vote" else ["--after", "vote"]))
        file = self.dir / folder / "round.toml"
        kept = "".join(re.findall(r"^(?:register|federation) *=.*\n", file.read_text(), re.M))
        file.write_text(f'{kept}title = "{title}"\nopen = "{open}"\nclose = "{close}"\n{PAGES}{more}\n{questions}')
        round = self.propose(folder)
        self.approve(round)
        return round

    def members(self, count, *how):
        self.ok("new", "vote", *how)
        (self.dir / "vote/members.csv").write_text("id,name\n" + "".join(f"{n},Member {n}\n" for n in range(1, count + 1)))

    def single(self, members=10, **plan):
        """Returns the round's id, and the links."""
        self.members(members)
        return self.plan(**plan), self.invite("vote")

    def meeting(self, members=4, series=""):
        """Returns the links. Of four members, two must vote."""
        self.members(members, "--meeting")
        (self.dir / "vote/round.toml").write_text(
            f'title = "Annual congress"\nopen = "in 1s"\nclose = "in 2h"\nclosing_period = "5s"\nlowest_turnout = "100%"\n{PAGES}'
            f'[series]\nleast_window = "1s"\nnotice = "2s"\n{series}\n'
        )
        self.ok("propose", cwd="vote", say="yes\n")
        for name in self.names:
            until(f"{name} to approve", lambda name=name: self.run("approve", name, say="yes\n").code == 0)
        return self.invite("vote")

    def letters(self):
        with open(self.dir / "vote/letters/credentials.csv", encoding="utf-8-sig") as file:
            return list(csv.DictReader(file))

    def chair(self, *args):
        return self.run("chair", *args, cwd="vote/chair")

    def call(self, title, length="5m"):
        """Returns the vote's id."""
        said = until("the call", lambda: (it := self.chair("call", title, "--for", length, "--json")).code == 0 and it, 60)
        return json.loads(said.out)["round"]

    def end_vote(self):
        assert (said := self.chair("close", "--yes")).code == 0, said
        return self.chair("result")

    def abort(self, round):
        for name in self.names[: self.servers // 2 + 1]:
            self.ok("abort", name, "--round", round, "--reason", "A mistake in the wording", say="yes\n")

    def desk(self, *args):
        """Returns the link that the help desk prints, if any."""
        said = until("the desk", lambda: (it := self.run("issuer", *args, cwd="vote", say="yes\n")).code == 0 and it, 60)
        return (re.findall(r"http://localhost\S+#[\w-]+", said.out) or [None])[0]

    def freeze(self, names, how=signal.SIGSTOP):
        for name in names:
            os.killpg(self.running[name].pid, how)

    def thaw(self, names):
        self.freeze(names, signal.SIGCONT)

    def console(self):
        """Returns the chair's screen and the projector's."""
        command = [self.parmix, "console", "--listen", "127.0.0.1:8600", "--json"]
        self.running["console"] = subprocess.Popen(command, cwd=self.dir, stdout=subprocess.PIPE, start_new_session=True)
        link = json.loads(self.running["console"].stdout.readline())["link"]
        chair = Phone(self.browser.new_context(viewport={"width": 1280, "height": 720}), link)
        chair.page.get_by_label("Your name").fill("Chair")
        for field in chair.page.locator("input[type=password]").all():
            field.fill(PASSWORD)
        chair.page.keyboard.press("Enter")
        chair.sees("Sign out").page.goto(CONSOLE + "#/chair/vote")
        return chair.sees("The chair"), Phone(chair.context, CONSOLE + "#/projector/vote")


def two_issuers(hall, members=10, more="", questions=MOTION):
    """Opens a vote in the folders `vote` and `second`. Returns its id, and each member's two links."""
    hall.members(members if isinstance(members, int) else 1)
    if isinstance(members, str):
        (hall.dir / "vote/members.csv").write_text(members)
    (hall.dir / "vote/round.toml").write_text(
        f'title = "Annual vote"\nopen = "in 0s"\nclose = "in 1h"\nclosing_period = "10s"\nauto_extend = "off"\n'
        f'second_issuer = "The scrutineers"\n{PAGES}{more}\n{questions}'
    )
    return open_with_second(hall, "vote")


def in_view(phone):
    """The words that are on the screen without scrolling."""
    return phone.page.evaluate("""() => {
        const [words, walk, range] = [[], document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT), new Range()];
        while (walk.nextNode()) {
            range.selectNode(walk.currentNode);
            const { top, bottom, height } = range.getBoundingClientRect();
            if (height > 0 && bottom > 0 && top < innerHeight) words.push(walk.currentNode.data.trim());
        }
        return words.join(" | ");
    }""")
