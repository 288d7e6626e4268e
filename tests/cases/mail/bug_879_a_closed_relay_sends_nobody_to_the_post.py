"""The server takes mail for its own two domains, and relays to no other. No address is bad.
In the control it asks for a login."""

from rig import CONTROL, promise
from rig.console import members, rows, set_up_mail
from rig.operator import Bodies
from rig.smtp import Smtp

OWN = ["union.test", "union-staff.test"]
REFUSAL = "530 5.7.0 Authentication required" if CONTROL else "550 5.7.1 Relaying denied"

with Bodies() as cluster:
    cluster.open_round("annual", members=members(40, lambda n: f"m{n}@" + [*OWN, "one.test", "two.test"][(n - 1) % 4]))
    smtp = Smtp(lambda to: None if to.split("@")[1] in OWN else REFUSAL)
    set_up_mail(cluster, "annual")
    print(said := cluster.run("mail", cwd="annual"))
    letters = len(rows(cluster.dir / "annual/letters-by-post/credentials.csv"))
    promise(not letters, f"it mails {len(smtp.mails)}, exits with {said.code}, and lists {letters} good addresses for the post")
