"""The public page says "No comment contains that." of a word that a comment contains.

One member's keyboard writes "e" and a combining accent, and the reader's writes "é". Others write Romanian and Czech,
and the reader types no accents, which works for "ecole". The control searches for each word just as it was written.
"""

import json
from urllib.parse import quote

from rig import CONTROL, promise, until
from rig.results import Votes

TYPED_FOR = {"cafe\u0301 ouvert": "caf\u00e9 ouvert", "e\u0301cole": "ecole", "Dvořák": "Dvorak", "București": "Bucuresti"}

with Votes() as cluster:
    round, _ = cluster.hold("vote", [["Yes"]] * len(TYPED_FOR), list(TYPED_FOR), more="comment_bytes = 40")
    cluster.ok("comments", "n0", "--round", round, "--show")

    def total(word):
        return json.loads(until("a search", lambda: cluster.get("n0", cluster.path("vote") + "/v1/comments?q=" + quote(word))))["total"]

    assert total("") == len(TYPED_FOR)
    missed = [typed for written, typed in TYPED_FOR.items() if total(written if CONTROL else typed) != 1]
    promise(not missed, f"the search finds nothing for {missed}")
