"""40 members are at the sender's own domain, as in a company or a university. 20 still have its former domain, which is dead.

In the control the sender has a third domain.
"""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(60, lambda n: f"m{n}@{'union' if n % 3 else 'former'}.test"))
    smtp = Smtp(lambda to: "550 5.1.2 Recipient address rejected: Domain not found" if to.endswith("@former.test") else None)
    set_up_mail(cluster, "annual", sender="vote@other.test" if CONTROL else "vote@union.test")
    for _ in range(3):
        print(cluster.run("mail", cwd="annual"), len(smtp.mails))
    promise(len(smtp.mails) == 40, f"after three runs {len(smtp.mails)} of 40 good addresses have their code")
