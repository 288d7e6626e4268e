"""Two liars falsify a result. Honest n2 refutes the record, and withdraws the result (P57). It is then restarted.

It must not serve or sign that result again. The control leaves the restart out.
"""

import subprocess
import time

from rig import CONTROL, program, promise, until, within
from rig.results import Votes

LIES = {"n0": ["--as", "replace", "--accomplices", "1"], "n1": ["--as", "false-attest", "--accomplices", "0"]}


class Lying(Votes):
    def launch(self, name, before=()):
        if name not in LIES:
            return super().launch(name, before)
        with open(self.dir / f"{name}.log", "a") as log:
            command = [program("parmix-liar"), name, "--clock-offset-file", "clock", *LIES[name]]
            self.running[name] = subprocess.Popen(command, cwd=self.dir, stdout=log, stderr=log, start_new_session=True)


with Lying() as cluster:
    round, links = cluster.open_round("vote", members=32)
    cluster.cast_all("vote", links, [["Yes"]] * 32)
    cluster.skip(3700)
    until("the refutation", lambda: cluster.status("n2", "vote").get("mirror", {}).get("state") == "refuted", 60)
    verdict, result = cluster.dir / "n2/rounds" / round / "data/verdict.json", cluster.path("vote") + "/v1/result"
    print("the verdict is on disk:", within(30, verdict.exists))
    served = 0
    for _ in range(5):
        if not CONTROL:
            cluster.stop("n2")
            cluster.launch("n2")
        end, answers = time.monotonic() + 4, []
        while time.monotonic() < end:
            code, body = cluster.ask("n2", result)
            if (code, body[:50]) not in answers[-1:]:
                answers.append((code, body[:50]))
        print(answers)
        served += any(code == 200 for code, _ in answers)
    promise(not served, f"after {served} of 5 restarts the node served a result that it had proved false")
