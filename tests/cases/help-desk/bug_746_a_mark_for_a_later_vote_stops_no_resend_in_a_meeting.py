"""A meeting sits on the letters of a vote that opens tomorrow. Member 7 has a paper ballot for that vote, and has lost
the mail with the code, which the meeting needs. In the control member 8 has the paper ballot."""

from rig import CONTROL, promise
from rig.console import change, members, set_up_mail
from rig.life import Life
from rig.operator import AT_ONCE
from rig.smtp import Smtp

with Life() as cluster:
    _, links = cluster.open_round("annual", members=members(10), open="in 24h", cutoff="in 48h", more=AT_ONCE + "paper_ballots = 4\n")
    change(cluster, "annual", "paper", "8" if CONTROL else "7")
    cluster.new_meeting("congress", after="annual", more=AT_ONCE)
    cluster.approve_series(cluster.propose_series("congress"))
    cluster.await_prekeys("congress", 4)
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    print(cluster.run("issuer", "reissue", "9", cwd="annual").code, cluster.run("mail", "--again", "9", cwd="annual"))
    print(said := cluster.run("mail", "--again", "7", cwd="annual"), [it.subject for it in smtp.mails])
    motion = cluster.call("congress", "Motion 1")
    cluster.await_standing(cluster.register("congress"), motion, "open")
    print("during the motion:", cluster.run("mail", "--again", "7", cwd="annual"))
    assert cluster.vote_in(motion, links["7"]).code == 0
    promise(said.code == 0, f"the code works in the meeting that is sitting, and is not sent: {said}")
