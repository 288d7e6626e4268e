"""The desk gives a leaver's id to Zed, and is lost. Its backup takes over, has no row for Zed, and is asked to add him under a fresh id.

In the control the lost desk gave him a fresh id too.
"""

from rig import CONTROL, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, link_in, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    set_up_mail(cluster, "annual")
    smtp, folder = Smtp(), cluster.dir / "annual"
    cluster.done("annual", "revoke", "7")
    cluster.copy("annual", "backup")
    row = "{},Zed Newcomer,zed@members.test,9 Oak Lane,Savers\n"
    first = "30" if CONTROL else "7"
    (folder / "late.csv").write_text("id,name,email,address,class\n" + row.format(first))
    answers = [cluster.done("annual", "add", "--list", "late.csv")]
    cluster.done("backup", "take-over")
    (cluster.dir / "backup/late.csv").write_text("id,name,email,address,class\n" + row.format(31))
    answers += [cluster.desk("backup", "add", "--list", "late.csv")]
    (cluster.dir / "backup/row.csv").write_text("id,name,email,address,class\n" + row.format(first))
    cluster.desk("backup", "import", "--list", "row.csv")
    cast = [cluster.vote("backup", link_in(said)).code for said in answers if "Link" in said.out]
    promise(cast.count(0) == 1, "one person, with one name, mailbox and street, has cast two ballots, and no command named him")
