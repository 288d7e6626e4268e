"""general-meeting.md: "The chair can close the vote at any time from `chair_closes_from`". Q102 makes an exception only for a vote that opens late.

Three of eleven nodes have clocks that are an hour fast when some votes open, on time. The clocks are then put right. Votes are opened until
one of the three has led an opening's block. That vote's chair tries to close after `chair_closes_from`. The control leaves every clock right.
"""

import json
import subprocess
import time

from rig import CONTROL, promise, until
from rig.life import Life

FAST = ["n1", "n4", "n7"]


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
    for name in [] if CONTROL else FAST:
        cluster.set_clock(name, 3600)
    for number in range(3 if CONTROL else 50):
        folder = f"agm{number}"
        cluster.new(folder, cutoff="in 4h", more='approve_by = "in 0s"\nauto_extend = "5m"\nchair_closes_from = "in 20s"\nchair_notice = "5s"')
        cluster.approve(round := cluster.propose(folder))
        path = f"/registers/{cluster.register(folder)[:16]}/v1/opening"
        receipt = until("the opening", lambda path=path: json.loads(cluster.get("n0", path) or "{}"))["receipt"]
        ahead_s = int.from_bytes(bytes.fromhex(receipt)[57:65], "little") / 1000 - time.time()
        if ahead_s > 60:
            break
    print(f"vote {number + 1} has opened on time, in a block that is dated {ahead_s:.0f} s ahead")
    for name in FAST:
        cluster.set_clock(name, 0)
    from_ms = json.loads((cluster.dir / folder / "manifest.json").read_text())["chair"]["from_ms"]
    time.sleep(max(6, from_ms / 1000 + 1 - time.time()))
    said = cluster.run("chair", "close", cwd=f"{folder}/chair")
    assert said.code == 0 or "nothing was closed" in said.text, said
    promise(said.code == 0, f"at {time.strftime('%T', time.gmtime())}, after `chair_closes_from`, the chair is told: {said}")
