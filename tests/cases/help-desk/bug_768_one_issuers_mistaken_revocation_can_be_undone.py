"""P245: a member whom one issuer of two has revoked by mistake can be added again. In the control both have revoked."""

from rig import CONTROL, promises
from rig.cluster import Cluster
from rig.console import change, members, set_up_mail
from rig.guards import open_with_two_issuers
from rig.smtp import Smtp

with Cluster() as cluster:
    open_with_two_issuers(cluster, members=members(40), more="late_members = 10")
    Smtp()
    set_up_mail(cluster, "first")
    change(cluster, "first", "revoke", "7")
    if CONTROL:
        change(cluster, "second", "revoke", "7")
    print(change(cluster, "first", "add", "7"))
    steps = [("second", "issuer", "add", "7"), ("first", "mail", "--again", "7"), ("first", "issuer", "reissue", "7")]
    steps += [("second", "issuer", "revoke", "8"), ("first", "issuer", "add", "8"), ("second", "issuer", "add", "8")]
    steps += [("first", "mail", "--again", "8")]
    said = [(step, cluster.run(*step[1:], cwd=step[0])) for step in steps]
    promises(*((it.code == 0, f"{' '.join(step)}: {it}") for step, it in said))
