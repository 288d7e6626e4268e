"""Two issuers made a roll with 0.3.0, and no letters. After the upgrade the round is proposed again, and approved.

Both must be able to make their letters. The control uses this release from the start.
"""

import shutil

from rig import CONTROL, promise
from rig.operator import Bodies, Old

with (Bodies if CONTROL else Old)() as cluster:

    def give(source, target, *names):
        for name in names:
            shutil.copy(cluster.dir / source / name, cluster.dir / target)

    def make_roll():
        give("vote", "second", "for-second-issuer.secret", "round.toml", "members.csv")
        said = cluster.run("issuer", "second", cwd="second")
        print("issuer second:", said)
        give("second", "vote", "roll.bin", "roll.json")

    cluster.new("vote", open="in 30m", more='second_issuer = "The scrutineers"')
    cluster.run("propose", cwd="vote")
    (cluster.dir / "second").mkdir()
    make_roll()
    round = cluster.propose("vote")

    if not CONTROL:
        cluster.upgrade()
        if "for-second-issuer.secret" in cluster.run("propose", cwd="vote", say="no\n").text:
            make_roll()
        round = cluster.propose("vote")
    cluster.approve(round)
    cluster.invite("vote")
    give("vote", "second", "manifest.json", "register.json")
    if cluster.run("invite", cwd="second").code != 0:
        make_roll()
    said = cluster.run("invite", cwd="second")
    promise(said.code == 0, f"the second issuer can make no letters: {said}")
