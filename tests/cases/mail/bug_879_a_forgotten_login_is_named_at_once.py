"""The sender has not signed in, and the server answers 530 to every recipient. In the control it answers 554."""

from rig import CONTROL, promise
from rig.console import members, set_up_mail
from rig.life import Life
from rig.smtp import Smtp

with Life() as cluster:
    cluster.open_round("annual", members=members(40))
    Smtp(lambda to: f"{554 if CONTROL else 530} 5.7.0 Authentication required")
    set_up_mail(cluster, "annual")
    print(cluster.attempt(200, "mail", "--sample", "me@members.test", cwd="annual"))
    print(said := cluster.attempt(200, "mail", cwd="annual"))
    promise("is not available" not in str(said), "a missing login is blamed on `server` and `port`")
