"""Seeded members and attackers, with a taste for edge cases."""

# Texts that a careless codec would trim, normalise or take for padding or for the end of a line.
AWKWARD = [
    "",
    " ",
    "\0",
    "\0\0x\0",
    "\ufeff",
    "\u00ff",
    "e\u0301",
    "\u00e9",
    "\U0010ffff",
    "\r\n",
    "\u2028",
    '"\\',
    "=1+1",
]


class Clients:
    def __init__(self, random, settings):
        self.random, self.settings, self.lines = random, settings, []
        self.window_ms = int(1000 * settings["window_s"])
        self.abstainers = list(range(settings["members"]))
        random.shuffle(self.abstainers)
        # The last and the first of the roll vote, where an index is most likely to be off by one.
        for edge in {0, settings["members"] - 1}:
            self.abstainers.append(self.abstainers.pop(self.abstainers.index(edge)))

    def add(self, at_ms, do, **more):
        via = self.random.randrange(self.settings["servers"])
        self.lines.append({"id": len(self.lines), "at_ms": int(at_ms), "do": do, "via": via, **more})
        return self.lines[-1]

    def answers(self, questions):
        choices = []
        for question in questions:
            answer = self.random.sample(range(question["options"]), self.random.randint(0, question["max"]))
            choices.append(answer if question.get("ranked") else sorted(answer))
        return choices

    def local(self, member):
        """Answers to the questions of the member's constituency, if it has any."""
        first = 0
        for constituency in self.settings.get("constituencies", []):
            first += constituency["members"]
            if member < first:
                return {"local": self.answers(constituency["questions"])} if constituency.get("questions") else {}
        return {}

    def ballot(self, mark=""):
        choices = self.answers(self.settings["questions"])
        text = mark + self.random.choice(AWKWARD) * self.random.choice([1, 1, 2, self.settings["comment_bytes"]])
        return {"choices": choices, "comment": text.encode()[: self.settings["comment_bytes"]].decode(errors="ignore")}

    def vote(self, at_ms):
        member, mark = self.abstainers.pop(), f"#{len(self.lines):x}."
        if self.random.random() < 0.01:
            return self.add(at_ms, "garbage", member=member)
        if self.random.random() < 0.4 and len(mark) <= self.settings["comment_bytes"]:
            return self.add(at_ms, "submit", member=member, known=True, **self.ballot(mark), **self.local(member))
        return self.add(at_ms, "submit", member=member, **self.ballot(), **self.local(member))

    def arrival(self):
        """Three fifths come steadily, and the rest in the first and last tenths of the window."""
        start, end = self.random.choices([(0, 1), (0, 0.1), (0.9, 1)], [6, 2, 2])[0]
        return self.window_ms * self.random.uniform(start, end)

    def mischief(self, kind, vote):
        """Something odd about this vote: at the same moment, just after, or after the cutoff."""
        late = self.window_ms + self.random.randrange(2500)
        then = self.random.choice([vote["at_ms"], vote["at_ms"] + self.random.randrange(3000), late])
        # Invalid bytes in a member's name, sent first, must not use up that member's vote.
        before = max(0, vote["at_ms"] - self.random.randrange(500))
        match kind:
            case "resend":
                self.add(then, "resend", of=vote["id"])
            case "second":
                second = self.add(then, "submit", member=vote["member"], **self.ballot(), **self.local(vote["member"]))
                self.add(max(then, late), "resend", of=second["id"])
            case "verbatim" | "rerandomized":
                copy = self.add(then, "copy", member=self.abstainers[-1], of=vote["id"], how=kind)
                self.add(then + 1, "resend", of=copy["id"])
                self.vote(then + 2)
            case "proof" | "point" | "width":
                self.add(before, "mangled", member=vote["member"], how=kind)
            case "foreign":
                self.add(before, "foreign", member=vote["member"], **self.ballot())
            case "stranger":
                self.add(then, "stranger", **self.ballot())
            case "raw":
                length = self.random.choice([0, 1, *(32 * width + 165 for width in range(1, 8)), 5000])
                first = bytes([self.random.randrange(2)])
                self.add(then, "raw", hex=(first + self.random.randbytes(length))[:length].hex())
            case "edge":
                self.add(late + 1200, "resend", of=self.vote(self.window_ms + self.random.randint(-300, 1200))["id"])


KINDS = "resend second verbatim rerandomized proof point width foreign stranger raw edge".split()


def roll_size(voters):
    return voters + voters // 4 + 3 * len(KINDS)


def requests(random, settings, voters, more=None):
    clients = Clients(random, settings)
    votes = [clients.vote(clients.arrival()) for _ in range(voters)]
    for turn in range(max(2 * len(KINDS), voters // 25) if votes else 0):
        clients.mischief(KINDS[turn % len(KINDS)], random.choice(votes))
    if more:
        more(clients)
    return sorted(clients.lines, key=lambda line: line["at_ms"])
