"""The server takes mail for its own domains, and answers 530 for all others, since the sender has not signed in. No address is bad.
In the control its only domain is the sender's."""

from rig import CONTROL, promises
from rig.console import members, rows, set_up_mail
from rig.operator import Bodies
from rig.smtp import Smtp

OWN = ["union.test", "union.test" if CONTROL else "union-staff.test"]
with Bodies() as cluster:
    cluster.open_round("annual", members=members(40, lambda n: f"m{n}@" + [*OWN, "one.test", "two.test"][(n - 1) % 4]))
    smtp = Smtp(lambda to: None if to.split("@")[1] in OWN else "530 5.7.0 Authentication required")
    set_up_mail(cluster, "annual")
    print(said := cluster.run("mail", cwd="annual"))
    letters = len(rows(cluster.dir / "annual/letters-by-post/credentials.csv"))
    promises((said.code != 0 and not letters, f"it mails {len(smtp.mails)}, exits with {said.code}, and lists {letters} good addresses for the post"))
