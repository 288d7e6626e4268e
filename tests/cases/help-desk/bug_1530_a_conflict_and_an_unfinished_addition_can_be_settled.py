"""A mistaken revocation is to be undone, which gets no certain answer. A merge then puts the member's row in conflict.

The desk has taken over after missing just one write, so the merge brings no new token, and the request stays.
"""

from rig import promise
from rig.society import HEAD, Office, link_in, society

BACK = ["add", "5", "--constituency", "Savers"]

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    cluster.copy("annual", "hall")
    cluster.done("hall", "amend", "5", "--set", "email=hall@members.test")
    cluster.done("annual", "take-over")
    cluster.done("annual", "amend", "5", "--set", "email=right@members.test")
    cluster.done("annual", "revoke", "5")
    cluster.uncertain("annual", *BACK)
    assert cluster.desk("annual", "merge", "../hall").code == 3
    assert "disagree" in cluster.desk("annual", "resume").text
    amended = cluster.desk("annual", "amend", "5", "--set", "email=right@members.test")
    promise(amended.code == 0, "`resume` asks for `amend`, and `amend` asks for `resume`")
    promise(cluster.vote("annual", link_in(cluster.done("annual", *BACK))).code == 0, "she cannot vote")
