"""On a roll of over 2,000, the first server that a page asks, and then the first three, fail or lie in each way.

A relay before each node tells the phones apart by their names. In the end a real node is killed, and one is paused, under a page.
"""

import asyncio
import json
import re
import time
from itertools import product

from rig import DAY, promise, until
from rig.links import Relayed
from rig.member import Hall

FALSE_WORDS = "revoked|replaced|paper|Voting has closed|not opened|Called off|already been used|Your ballot is in|removed"
HEAD = "HTTP/1.1 {} Said\r\nAccess-Control-Allow-Origin: *\r\nContent-Encoding: identity\r\nRetry-After: 60\r\nContent-Length: {}\r\n\r\n"


def answer(status: int, body: bytes | dict, missing: int = 0) -> bytes:
    body = body if isinstance(body, bytes) else json.dumps(body).encode()
    return HEAD.format(status, len(body) + missing).encode() + body


class Vote(Hall, Relayed):
    def __init__(self) -> None:
        super().__init__(9, 2, 3)
        self.lies, self.liars, self.asked = {}, {}, {}

    async def pieces(self, reader: asyncio.StreamReader):
        try:
            while head := await reader.readuntil(b"\r\n\r\n"):
                length = re.search(rb"(?i)content-length: (\d+)", head)
                # A phone "apart" gets its standing by a look-up, which a liar can answer.
                is_apart = re.search(rb"User-Agent: phone .* apart\r", head)
                yield (re.sub(rb"&member=\d+", b"", head) if is_apart else head) + await reader.readexactly(int(length[1]) if length else 0)
        except asyncio.IncompleteReadError:
            return

    async def intercept(self, name: str, request: bytes) -> bytes | None:
        if not (found := re.search(rb"User-Agent: phone (.*)\r", request)):
            return None
        asked = self.asked.setdefault(phone := found[1].decode(), [])
        asked += [name] * (name not in asked)
        if asked.index(name) >= self.liars.get(phone, 0):
            return None
        look_up, ballot = self.lies[phone]
        is_spoilt = b"/v1/members/" in request or (b"/v1/opening" in request and not phone.endswith(" apart"))
        lie = ballot if b"/v1/submissions" in request else look_up if is_spoilt else None
        if lie == "silent":
            await asyncio.sleep(DAY)
        if lie == "reset":
            raise ConnectionResetError
        return lie


with Vote() as vote:
    _, links = vote.single(2500)
    vote.cast("vote", [links["1"]])
    slot = {row["id"]: row["voter_number"] for row in vote.letters()}
    anothers = until("a receipt", lambda: vote.get("n0", f"{vote.path('vote')}/v1/members/{slot['1']}"))
    unused = f"{vote.path('vote')}/v1/members/{slot['2']}?nonce={'07' * 16}"
    plain = json.loads(until("assurances", lambda: b'"assured"' in (body := vote.ask("n0", unused)[1]) and body))
    half = plain["halves"][0]
    # What a liar answers to a look-up or a question for the opening, and to a ballot. With None it passes on the node's answer.
    lies = {
        "silent": ("silent", "silent"),
        "silent at the ballot": (None, "silent"),
        "resets": ("reset", "reset"),
        "holds it for ever": (None, answer(202, b"\0\0", missing=900)),
        "another's receipt": (answer(200, anothers), answer(200, anothers)),
        "another's receipt in a frame": (None, answer(202, b"\0\0\xc8\0" + len(anothers).to_bytes(4, "little") + anothers)),
        "come back in a minute": (answer(503, {"error": "busy"}), answer(503, {"error": "busy"})),
        "gone": (answer(410, {"error": "removed"}), answer(410, {"error": "removed"})),
        "closed": (answer(404, plain | {"voting": "closed"}), answer(422, {"reason": "closed"})),
        "revoked": (answer(404, plain | {"halves": [half | {"revoked": True}]}), answer(422, {"reason": "revoked"})),
        "no proof of the opening": (answer(404, plain | {"opened": "00"}), "silent"),
        "tomorrow": (answer(404, plain | {"now_ms": plain["now_ms"] + 1000 * DAY}), "silent"),
    }
    cast, members = ["Yes"], iter(range(2, 2500))

    def review(name: str):
        member, choice = str(next(members)), ["Yes", "No", "No"][len(cast) % 3]
        cast.append(choice)
        phone = vote.phone(links[member], user_agent=f"phone {name}").review(choice)
        promise(not re.search(FALSE_WORDS, phone.text()), f"{name}: the review says {phone.text()}")
        return member, phone

    def confirm(name: str, member: str, phone) -> None:
        phone.press("Cast my ballot")
        began = time.monotonic()
        promise(phone.shows(f"Your ballot is cast|{FALSE_WORDS}", 60), f"{name}: no answer in a minute: {phone.text()}")
        print(f"{name}: {time.monotonic() - began:.1f} s, and {len(vote.asked[name])} servers")
        promise("Your ballot is cast" in phone.text(), f"{name}: the page says {phone.text()}")
        path = f"{vote.path('vote')}/v1/members/{slot[member]}"
        promise(any(vote.get(it, path) for it in vote.running), f"{name}: the page confirms a ballot that no node has")
        phone.context.close()

    for lie, answers in lies.items():
        for liars, manner in product((1, 3), ("", " apart")):
            name = f"{liars} {lie}{manner}"
            vote.lies[name], vote.liars[name] = answers, liars
            confirm(name, *review(name))

    at_review = review("killed")
    vote.stop(until("the look-up", lambda: vote.asked.get("killed"))[0])
    confirm("killed", *at_review)
    at_review = review("paused")
    first = until("the look-up", lambda: [it for it in vote.asked.get("paused", []) if it in vote.running])[:1]
    vote.freeze(first)
    confirm("paused", *at_review)
    vote.thaw(first)

    vote.close("vote", 3 * 3600)
    result = json.loads(vote.get(first[0], vote.path("vote") + "/v1/result"))
    counts = result["tally"]["questions"][0]["counts"]
    promise(counts == [cast.count("Yes"), cast.count("No")], f"the members cast {cast}, and the result has {counts}")
