"""P77, P78: both verifiers accept every right record, and give the same verdict. P29: no honest server is blamed.

One server's clock is an hour fast for three seconds of a vote, and is then put right. The chair closes too soon, and during the closing period a
majority of the bodies extends the vote to the cutoff that was first announced. The control leaves the clock right.
"""

import json
import subprocess
import time

from rig import CONTROL, ROOT, promise
from rig.cluster import Said
from rig.life import Life, utc


class OwnClocks(Life):
    def set_clock(self, name, seconds):
        (self.dir / f"{name}.clock.new").write_text(str(1000 * seconds))
        (self.dir / f"{name}.clock.new").rename(self.dir / f"{name}.clock")

    def launch(self, name, before=()):
        self.set_clock(name, 0)
        with open(self.dir / f"{name}.log", "a") as log:
            command = [self.parmix, "serve", name, "--clock-offset-file", f"{name}.clock"]
            self.running[name] = subprocess.Popen(command, cwd=self.dir, stdout=log, stderr=log, start_new_session=True)


with OwnClocks(9, 2, 3) as cluster:
    cutoff_ms = 1000 * int(time.time() + 70)
    more = 'approve_by = "in 0s"\nauto_extend = "5m"\nchair_closes_from = "in 20s"\nchair_notice = "2s"\nclosing_period = "15s"'
    round, links = cluster.open_round("agm", cutoff=utc(cutoff_ms), more=more)
    cluster.cast("agm", list(links.values())[:5])
    cluster.set_clock("n4", 0 if CONTROL else 3600)
    time.sleep(3)
    cluster.set_clock("n4", 0)
    from_ms = json.loads((cluster.dir / "agm/manifest.json").read_text())["chair"]["from_ms"]
    time.sleep(max(6, from_ms / 1000 - time.time()))
    print(cluster.ok("chair", "close", cwd="agm/chair").out.splitlines()[0])
    time.sleep(cluster.status("n0", "agm")["cutoff_ms"] / 1000 - 11 - time.time())
    for name in cluster.names[:5]:
        said = cluster.run("extend", name, "--round", round, "--until", utc(cutoff_ms))
    assert said.code == 0, said
    cluster.ok("finish", cwd="agm")

    record = cluster.dir / "agm/record"
    first = cluster.run("verify", record, "--round", round, "--json")
    assert first.code == 0 and json.loads(first.out)["result"]["inputs"] == 5, first
    second = Said(subprocess.run([ROOT / "verifier/verify", record, "--round", round], text=True, capture_output=True))
    assert second.code in (0, 3), second
    promise(second.code == 0, f"parmix verify finds the record right, and the second verifier says: {second}")
