"""A late list has member 2 under a fresh id, with a slip in her mailbox and no street. The row is mended, and the list is run again.

In the control it is right the first time.
"""

from rig import CONTROL, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    set_up_mail(cluster, "annual")
    smtp, folder, head = Smtp(), cluster.dir / "annual", "id,name,email,address,class\n"
    if not CONTROL:
        (folder / "late.csv").write_text(head + "42,Member 2,m2@membres.test,,Savers\n")
        cluster.done("annual", "add", "--list", "late.csv")
    (folder / "late.csv").write_text(head + "42,Member 2,m2@members.test,2 High Street,Savers\n")
    said = cluster.desk("annual", "add", "--list", "late.csv")
    print(cluster.run("mail", cwd="annual"))
    cast = [cluster.vote("annual", mail.link).code for mail in smtp.to("m2@members.test")]
    promise(cast.count(0) == 1 or "same" in said.text, "`add` filed an exact copy of a member's row with no word, and she was mailed two codes that have voted")
