"""A vote has the organiser's own German. A later vote with other bodies has the same languages, and names no words."""

import json

from rig import promise, until
from rig.operator import AT_ONCE, Bodies

GERMAN = AT_ONCE + 'languages = ["de"]\n'

with Bodies() as cluster:
    first, links = cluster.open_round("annual", more=GERMAN)
    words = json.loads(cluster.ok("pages", "--show-words", cwd="annual").out)
    (cluster.dir / "annual/de.json").write_text(json.dumps({name: f"Auf Deutsch {text}" for name, text in words.items()}))
    cluster.edit("annual", GERMAN, GERMAN + 'words = ["de.json"]\n')
    cluster.ok("invite", cwd="annual")
    assert "Auf Deutsch" in (cluster.dir / "annual/pages/pages.json").read_text()
    cluster.cast("annual", list(links.values())[:3])
    cluster.close("annual")
    cluster.await_retirement(first)
    cluster.change_bodies("autumn", "annual", more=GERMAN)
    until("the pages", lambda: cluster.run("invite", cwd="autumn").code == 0)
    promise("Auf Deutsch" in (cluster.dir / "autumn/pages/pages.json").read_text(), "the new pages have lost their German")
