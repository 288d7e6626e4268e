"""Late member 31 has his father's name. A new export moves him to his father's house, with a new mailbox. In the control it is next door."""


from rig import CONTROL, promise
from rig.console import change, members, set_up_mail
from rig.operator import AT_ONCE
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    cluster.open_round("annual", members=members(30), more=AT_ONCE)
    change(cluster, "annual", "amend", "1", "--set", "address=1 Low Street")
    set_up_mail(cluster, "annual")
    smtp, home = Smtp(), cluster.dir / "annual"
    (home / "late.csv").write_text("id,name,email,address\n31,Member 7,old31@members.test,5 Elm Road\n")
    cluster.desk("annual", "add", "--list", "late.csv", "--other-person")
    with open(home / "members.csv", "a") as file:
        file.write(f"31,Member 7,new31@members.test,{'3 Oak Lane' if CONTROL else '7 High Street'}\n")
    cluster.show("issuer", "import", cwd="annual")
    cluster.show("mail", cwd="annual")
    promise(smtp.to("m2@members.test"), "nobody gets a code")
    astray = smtp.to("old31@members.test")
    promise(not astray, f"the code went to the mailbox that the imported list has replaced, and counts: {astray and cluster.counts('annual', astray[0].link)}")
