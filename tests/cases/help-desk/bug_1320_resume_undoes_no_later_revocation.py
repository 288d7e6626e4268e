"""A revoked member is added again by mistake, which gets no certain answer. The clerk revokes them, and that is confirmed.

Some time later the desk runs `resume`, as the guide says to after UNCERTAIN. In the control the addition is never tried.
"""

from rig import CONTROL, promise
from rig.society import HEAD, Office, link_in, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    cluster.done("annual", "revoke", "1")
    if not CONTROL:
        cluster.uncertain("annual", "add", "1", "--constituency", "Savers")
    assert "is revoked" in cluster.done("annual", "revoke", "1", "--request", "ticket-2").out
    resumed = cluster.desk("annual", "resume")
    cast = "Link" in resumed.out and cluster.vote("annual", link_in(resumed))
    promise(not cast or cast.code != 0, f"the last confirmed change was a revocation, and after `resume` the member has voted: {cast}")
