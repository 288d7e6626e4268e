"""The organiser proposes a single vote, which nobody approves, and then turns its round.toml into a meeting's.

In the control the organiser said no to the single vote.
"""

from rig import CONTROL, promise
from rig.life import MEETING, Life

with Life() as cluster:
    cluster.new("congress", members=4, open="in 30m")
    first = cluster.run("propose", cwd="congress", say="no\n" if CONTROL else "yes\n")
    assert CONTROL or first.code == 0
    (cluster.dir / "congress/round.toml").write_text(MEETING.format(open="in 40m", more="", series=""))
    said = cluster.run("propose", cwd="congress", say="yes\n")
    print(str(said)[:200])
    assert said.code == 0 or not CONTROL
    promise(said.code == 0 or "box key" not in said.text, "`propose` refuses a valid plan for box keys, which no plan has")
