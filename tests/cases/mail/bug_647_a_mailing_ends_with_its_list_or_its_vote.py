"""During one mailing the officer mends an address in the list. During a reminder a member gets a paper ballot, and later
the vote is aborted."""

import time

from rig import edit, promises, until
from rig.cluster import Cluster
from rig.console import change, import_list, members, set_up_mail
from rig.smtp import Smtp

# A mailing asks about the round every second, or less often if the nodes are slow.
NEWS_S = 10

with Cluster() as cluster:
    round, _ = cluster.open_round("annual", members=members(10), more="paper_ballots = 1")
    change(cluster, "annual", "reissue", "9")
    set_up_mail(cluster, "annual", connections=1)
    acts = {"m1@members.test": lambda: edit(cluster.dir / "annual/members.csv", "m5@", "n5@")}
    smtp = Smtp(on_taken=lambda mail: acts.pop(mail.to, lambda: None)())
    print(cluster.run("mail", cwd="annual"))
    import_list(cluster, "annual")
    cluster.ok("mail", cwd="annual")
    invited = [mail.to.split("@")[0] for mail in smtp.mails]

    def hand_out_paper():
        change(cluster, "annual", "paper", "2")
        time.sleep(NEWS_S)

    def abort():
        for name in cluster.names[:3]:
            cluster.run("abort", name, "--round", round, "--reason", "A mistake", say="yes\n")
        until("the abort", lambda: cluster.stage("annual") == "aborted")
        time.sleep(NEWS_S)

    smtp.mails.clear()
    acts |= {"m1@members.test": hand_out_paper, "m3@members.test": abort}
    said = cluster.run("mail", "--reminder", "1", cwd="annual")
    reminded = [mail.to.split("@")[0] for mail in smtp.mails]
    promises(
        (invited == "m1 m2 m3 m4 n5 m6 m7 m8 m9 m10".split(), f"the codes went to {invited}"),
        (reminded == ["m1", "m3"] and "voting is over" in said.text, f"the reminder went to {reminded}: {said}"),
    )
