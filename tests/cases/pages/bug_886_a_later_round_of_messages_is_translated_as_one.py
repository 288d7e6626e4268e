"""The pages have the organiser's German words. A later round on the same letters carries messages. The control reads it in English."""

import json

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    hall.members(6)
    more = 'languages = ["en", "de"]\napprove_by = "in 0s"\nauto_extend = "off"'
    hall.plan(more=more)
    words = json.loads(hall.ok("pages", "--show-words", cwd="vote").out)
    (hall.dir / "vote/de.json").write_text(json.dumps({name: f"DE {text}" for name, text in words.items()}))
    hall.edit("vote", "languages =", 'words = ["de.json"]\nlanguages =')
    links = hall.invite("vote")
    hall.cast("vote", links.values())
    hall.close("vote")
    hall.plan("later", title="Tell us", close="in 3h", more='languages = ["en", "de"]\ncomment_bytes = 40', questions="")
    print(said := hall.phone(links["1"], locale="en-GB" if CONTROL else "de-DE").sees("Characters left").text())
    review = "Review my message" if CONTROL else "DE Review my message"
    promise(review in said and "your answers" not in said, "a round of messages speaks of a ballot, an optional comment and answers")
