"""30 members are at the sender's domain, and 10 at two providers. The server lets no mail out: for one provider it names a
quota, and for the other it is a closed relay. No address is bad. In the control both refusals have the code 5.4.5."""

from rig import CONTROL, promise
from rig.console import members, rows, set_up_mail
from rig.life import Life
from rig.smtp import Smtp

REFUSALS = {"one.test": "550 5.7.233 Daily limit for sending to external recipients exceeded", "two.test": "550 relay not permitted"}
if CONTROL:
    REFUSALS = dict.fromkeys(REFUSALS, "550 5.4.5 Daily limit exceeded")

with Life() as cluster:
    cluster.open_round("annual", members=members(40, lambda n: f"m{n}@" + ("union.test" if n % 4 else "one.test" if n % 8 else "two.test")))
    Smtp(lambda to: REFUSALS.get(to.partition("@")[2]))
    set_up_mail(cluster, "annual")
    said = cluster.attempt(200, "mail", cwd="annual")
    letters = len(rows(cluster.dir / "annual/letters-by-post/credentials.csv"))
    promise(said.code != 0 and not letters, f"it exits with {said.code}, and lists {letters} good addresses for the post")
