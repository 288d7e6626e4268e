"""All members but one are at the sender's domain. The server refuses that one's address with Exim's usual words.

The member must get a letter for the post. In the control the sender has a third domain.
"""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(40, lambda n: "m7@gone.test" if n == 7 else f"m{n}@union.test"))
    smtp = Smtp(lambda to: "550 Unrouteable address" if to.endswith("@gone.test") else None)
    set_up_mail(cluster, "annual", sender="vote@other.test" if CONTROL else "vote@union.test")
    change(cluster, "annual", "reissue", "7")
    print(cluster.run("mail", "--again", "7", cwd="annual"))
    print(cluster.run("mail", cwd="annual"))
    promise(list((cluster.dir / "annual").glob("letters-by-post*/letters-*")), "neither a resend nor a mailing gives member 7 a letter")
