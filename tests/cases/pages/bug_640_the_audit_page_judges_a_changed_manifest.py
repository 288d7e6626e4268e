"""docs/auditor.md: from a saved record, the audit page "gives the verdict of `parmix verify`".

One byte of the saved record's manifest.json is changed, in the name of a field. The control changes one in the title.
"""

import re

from rig import CONTROL, promise
from rig.results import Votes, audit_saved, browser

with Votes() as cluster, browser() as page:
    round, _ = cluster.hold("vote", [["Yes"]] * 3)
    manifest = cluster.dir / "vote/record/manifest.json"
    old, new = (b"Annual vote", b"Annual vota") if CONTROL else (b'"min_inputs"', b'"min_inputr"')
    assert old in manifest.read_bytes()
    manifest.write_bytes(manifest.read_bytes().replace(old, new, 1))
    assert cluster.run("verify", "vote/record", "--round", round).code == 3
    text = audit_saved(page, cluster.dir / "vote/pages/audit.html", cluster.dir / "vote/record", seconds=20)
    print(text, page.errors)
    promise(re.search("fails the check|not the record of", text), "after 20 s the audit page has no verdict on a changed manifest")
