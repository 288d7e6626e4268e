"""30 members are at the sender's domain, and 10 at two providers. The server lets no mail out, in the words of three
kinds of server. No address is bad. In the control all refusals have the code 5.4.5."""

from rig import CONTROL, promise
from rig.console import members, rows, set_up_mail
from rig.life import Life
from rig.smtp import Smtp

REFUSALS = ["550 5.7.233 Daily limit exceeded", "550 relay not permitted", "553 that domain is not in my list (#5.7.1)"]
if CONTROL:
    REFUSALS = ["550 5.4.5 Daily limit exceeded"] * 3

with Life() as cluster:
    cluster.open_round("annual", members=members(40, lambda n: f"m{n}@" + ("union.test" if n % 4 else "one.test" if n % 8 else "two.test")))
    Smtp(lambda to: None if to.endswith("@union.test") else REFUSALS[int(to[1 : to.index("@")]) % 3])
    set_up_mail(cluster, "annual")
    said = cluster.attempt(200, "mail", cwd="annual")
    letters = len(rows(cluster.dir / "annual/letters-by-post/credentials.csv"))
    promise(said.code != 0 and not letters, f"it exits with {said.code}, and lists {letters} good addresses for the post")
