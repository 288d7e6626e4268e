"""docs/auditor.md: "Both verifiers check that each change, or mark for paper, was signed by its issuer [...] and kept within the limits." P77.

A vote with `paper_ballots = 2` is aborted and held again, and the issuer marks nobody. The nodes then put eight marks into the rerun's record,
with their own keys alone. The control has them certify the record again as it was.
"""

import json

from rig import CONTROL, promises
from rig.results import Votes
from rig.verifiers import recertify, second_verifier

with Votes() as cluster:
    first, links = cluster.open_round("vote", more="paper_ballots = 2", fewest=3)
    cluster.wait_open("vote")
    cluster.abort("vote", first)
    cluster.edit("vote", "in 1h", "in 50m")
    round = cluster.propose("vote")
    cluster.approve(round)
    cluster.wait_open("vote")
    cluster.close("vote")
    cluster.ok("fetch", "record", cwd="vote")
    record = cluster.dir / "vote/record"
    result = json.loads((record / "result.json").read_text())
    assert "changes" not in result, result

    marks = [] if CONTROL else [b"\x0d" + slot.to_bytes(4, "little") + b"\0" + b"desk".ljust(24, b"\0") + slot.to_bytes(4, "little") for slot in range(8)]
    recertify(cluster, record, marks)
    if marks:
        result["changes"] = {"reissued": [0], "added": 0, "revoked": 0, "inputs": 0, "on_paper": len(marks)}
        (record / "result.json").write_text(json.dumps(result))
    verdicts = {"parmix verify": cluster.run("verify", record, "--round", round), "verifier/verify": second_verifier(record, "--round", round)}
    for name, said in verdicts.items():
        print(name, said)
    promises(
        *((said.code == (0 if CONTROL else 3), f"{name} exits with {said.code}, for 8 unsigned marks where 2 are allowed") for name, said in verdicts.items())
    )
