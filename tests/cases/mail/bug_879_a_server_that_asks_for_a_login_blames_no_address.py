"""30 members are at the sender's domain, and 10 at two providers. The server lets no mail out. No address is bad."""

from rig import promises
from rig.console import members, rows, set_up_mail
from rig.life import Life
from rig.smtp import Smtp

with Life() as cluster:
    cluster.open_round("annual", members=members(40, lambda n: f"m{n}@" + ("union.test" if n % 4 else "one.test" if n % 8 else "two.test")))
    refusals = []
    Smtp(lambda to: None if to.endswith("@union.test") else refusals[-1])
    set_up_mail(cluster, "annual")
    checks = []
    for refusal in "530 SMTP authentication is required.", "550 Unable to relay.", "550 [5.7.1] Not allowed":
        refusals.append(refusal)
        said = cluster.attempt(200, "mail", cwd="annual")
        letters = len(rows(cluster.dir / "annual/letters-by-post/credentials.csv"))
        checks.append((said.code != 0 and not letters, f"after {refusal!r} it exits with {said.code}, and lists {letters} for the post"))
    promises(*checks)
