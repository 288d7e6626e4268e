"""What the cases about mail, the console and the help desk share: lists, a console, and its pages."""

import csv
import http.client
import json
import re
import subprocess

from . import until
from .counts import state_counts
from .smtp import MAIL_PORT

CONSOLE_PORT = 8600
ORIGIN = f"http://127.0.0.1:{CONSOLE_PORT}"
PASSWORD = "a few words will do"


def members(count, address=lambda number: f"m{number}@members.test"):
    rows = (f"{number},Member {number},{address(number)},{number} High Street\n" for number in range(1, count + 1))
    return "id,name,email,address\n" + "".join(rows)


def rows(path):
    if not path.exists():
        return []
    with open(path, encoding="utf-8-sig", newline="") as file:
        return list(csv.DictReader(file))


def set_up_mail(cluster, folder, sender="vote@union.test", connections=2, per_minute=60000):
    (cluster.dir / folder / "mail.toml").write_text(
        f'server = "127.0.0.1"\nport = {MAIL_PORT}\nsecurity = "none"\nfrom = "Returning Officer <{sender}>"\n'
        f"connections = {connections}\nper_minute = {per_minute}\n"
        # The cases compare these links with those of the letters. Earlier releases always send them.
        + ("" if "/parmix-0." in cluster.parmix else "one_click_links = true\n")
    )


def change(cluster, folder, *args):
    """Runs a command of the help desk, which opens only at `approve_by`."""
    last = []
    until(f"issuer {args}", lambda: last.append(cluster.run("issuer", *args, cwd=folder)) or last[-1].code == 0)
    return last[-1]


def import_list(cluster, folder):
    """Files the members' list as it is now."""
    return cluster.ok("issuer", "import", cwd=folder, say="yes\n")


def in_background(cluster, folder, *args):
    command = [cluster.parmix, *args]
    return subprocess.Popen(command, cwd=cluster.dir / folder, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


class Console:
    """`parmix console` in a cluster's folder, with an officer who is signed in."""

    def __init__(self, cluster):
        self.cluster, self.log = cluster, cluster.dir / "console.log"
        for plan in cluster.dir.glob("*/round.toml"):
            state_counts(plan.parent)
        self.start()
        link = until("the first link", lambda: re.search(r"\S+/join/\S+", self.log.read_text()))[0]
        self.officer = Person(link, "officer", cluster.dir)

    def start(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([self.cluster.parmix, "console", "."], cwd=self.cluster.dir, stdout=log, stderr=log)

        def listens():
            try:
                return not http.client.HTTPConnection("127.0.0.1", CONSOLE_PORT).connect()
            except OSError:
                return False

        until("the console", listens)

    def restart(self):
        self.process.kill()
        self.process.wait()
        self.start()
        self.officer.sign_in()

    def add(self, name, role="clerk"):
        return Person(self.officer.ok("POST", "people", {"name": name, "role": role}), name, self.cluster.dir)

    def settle(self, clerk, vote, **asked):
        """The clerk asks for a change, and the officer confirms it. Returns the outcome, or the refusal."""
        status, ticket = clerk.ask("POST", f"votes/{vote}/desk/requests", asked)
        return self.officer.ask("POST", f"votes/{vote}/desk/requests/{ticket['ticket']}", {})[1] if status == 200 else ticket


class Person:
    def __init__(self, link, name, workspace=None):
        self.name, self.cookie, self.key, self.workspace = name, "", "", workspace
        self.key = self.ok("POST", "join", {"token": link.split("/")[-1], "name": name, "password": PASSWORD})["key"]

    def sign_in(self):
        self.key = self.ok("POST", "session", {"name": self.name, "password": PASSWORD})["key"]

    def ask(self, method, path, body=None, timeout=120):
        """The status and the body of the console's answer. Bytes are sent as a file."""
        kind = "octet-stream" if isinstance(body, bytes) else "json"
        headers = {"Origin": ORIGIN, "Cookie": self.cookie, "Parmix-Key": self.key, "Content-Type": f"application/{kind}"}
        connection = http.client.HTTPConnection("127.0.0.1", CONSOLE_PORT, timeout=timeout)
        connection.request(method, f"/api/{path}", json.dumps(body) if isinstance(body, dict) else body, headers)
        answer = connection.getresponse()
        self.cookie, data = (answer.getheader("Set-Cookie") or self.cookie).split(";")[0], answer.read()
        return answer.status, json.loads(data) if answer.getheader("Content-Type") == "application/json" else data

    def ok(self, method, path, body=None):
        status, answer = self.ask(method, path, body)
        assert status == 200, f"{method} {path}: {status} {answer}"
        return answer

    def begin(self, vote, task, **given):
        if task in ("check", "propose") and self.workspace:
            state_counts(self.workspace / vote)
        self.ok("POST", f"votes/{vote}/jobs/{task}", given)

    def follow(self, vote, task, only_until=lambda: False):
        """Says yes to a job's questions. Returns its status at its end, or as soon as `only_until` holds."""
        path = f"votes/{vote}/jobs/{task}"

        def step():
            status = self.ok("GET", path)
            if status["question"]:
                self.ok("POST", f"{path}/reply", {"question": status["question"]["id"], "yes": True})
            return (status["state"] != "running" or only_until()) and status

        return until(f"the job {task}", step)

    def job(self, vote, task, **given):
        self.begin(vote, task, **given)
        return self.follow(vote, task)

    def page(self, chromium, screen):
        """A tab of this person's, at a screen such as `vote/annual/codes`."""
        context = chromium.new_context()
        name, value = self.cookie.split("=", 1)
        context.add_cookies([{"name": name, "value": value, "url": ORIGIN}])
        context.add_init_script(f"localStorage.setItem('parmix/console-key', '{self.key}')")
        page = context.new_page()
        page.set_default_timeout(60_000)
        page.goto(f"{ORIGIN}/#/{screen}")
        # The page has a plain heading before any screen is drawn.
        page.wait_for_selector("h1[tabindex]")
        return page


def press(page, label):
    page.get_by_role("button", name=label, exact=True).click()


def shown(page):
    return page.locator("main").inner_text()


def choose_member(page, id):
    page.get_by_label("Name, address or number").fill(id)
    press(page, "Search")
    press(page, f"Help {id}")
