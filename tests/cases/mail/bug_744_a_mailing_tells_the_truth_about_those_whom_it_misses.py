"""Member 1's row has left the list, member 2 has no address and votes, and member 3 is marked for paper. This covers bugs 745 and 746 too."""

from rig import edit, promises
from rig.cluster import Cluster
from rig.console import change, members, rows, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    links = cluster.open_round("annual", members=members(10).replace("m2@members.test", ""), more="paper_ballots = 2")[1]
    smtp, folder = Smtp(), cluster.dir / "annual"
    set_up_mail(cluster, "annual")
    number = rows(folder / "letters/credentials.csv")[0]["voter_number"]
    edit(folder / "members.csv", "1,Member 1,m1@members.test,1 High Street\n", "")
    (folder / "desk.sqlite").unlink()  # The store is then made from this list, as at an upgrade.
    print(mailed := cluster.run("mail", cwd="annual"))
    reasons = rows(folder / "not-mailed.csv")
    cluster.cast("annual", [links["2"]])
    change(cluster, "annual", "paper", "3")
    smtp.mails.clear()
    print(cluster.run("mail", "--reminder", "1", cwd="annual"), again := cluster.run("mail", "--again", "3", cwd="annual"))
    promises(
        (mailed.code == 3 and any(it["why"].endswith(f"number {number}") for it in reasons), "a member with no row was missed quietly"),
        (rows(folder / "not-mailed.csv") == reasons, "the reminder overwrote why members got no code"),
        (not smtp.to("m3@members.test") and "paper" in again.text, "a member on paper was sent a void code"),
    )
