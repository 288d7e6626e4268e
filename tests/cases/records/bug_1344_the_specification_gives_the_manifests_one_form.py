"""P78: the specification is enough to write a client or a verifier.

Section 3.2 lists a manifest's fields "in this order", and says that any other form is refused. This holds the manifest of a vote with a chair
against that table, and then gives `parmix explain` the same manifest in the table's order. The control has no chair.
"""

import json
import re

from rig import CONTROL, ROOT, promises
from rig.cluster import Cluster
from rig.verifiers import WITH_A_CHAIR

section = (ROOT / "docs/spec.md").read_text().split("## 3.2 The manifest")[1].split("A node is an object")[0]
specified = [name for row in re.findall(r"^\| (`.*?) \|", section, re.M) for name in re.findall(r"`(\w+)`", row)]

with Cluster() as cluster:
    cluster.new("agm")
    plan = WITH_A_CHAIR.format(more="")
    (cluster.dir / "agm/round.toml").write_text(re.sub(r"chair_closes_from.*\n", "", plan) if CONTROL else plan)
    cluster.propose("agm")
    manifest = json.loads((cluster.dir / "agm/manifest.json").read_text())
    by_the_book = {name: manifest[name] for name in specified if name in manifest}
    assert by_the_book == manifest, "the table lacks a field"
    print("written:  ", *manifest, "\nspecified:", *by_the_book)
    (cluster.dir / "by_the_book.json").write_text(json.dumps(by_the_book, indent=2, ensure_ascii=False) + "\n")
    said = cluster.run("explain", "by_the_book.json")
    promises(
        (list(manifest) == list(by_the_book), "a verifier that follows 3.2 must refuse this right manifest"),
        (said.code == 0, f"parmix refuses a manifest in the form that 3.2 demands: {said}"),
    )
