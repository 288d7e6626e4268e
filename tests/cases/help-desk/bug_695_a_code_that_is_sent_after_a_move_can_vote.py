"""Two issuers. Each in turn moves a member, and at once sends them their code with `mail --again`. One that is refused sends it again at the end.
In the control both move before either sends."""

from rig import CONTROL, promise
from rig.console import change, set_up_mail
from rig.member import Hall, two_issuers
from rig.smtp import Smtp

MEMBERS = "id,name,email,region\n" + "".join(f"{it},Member {it},m{it}@members.test,{'North' if it <= 4 else 'Isles'}\n" for it in range(1, 9))

with Hall() as hall:
    two_issuers(hall, MEMBERS, 'constituency_column = "region"')
    smtp, got = Smtp(), {}

    def send(folder):
        print(folder, said := hall.run("mail", "--again", 1, cwd=folder))
        if said.code == 0:
            got[folder] = smtp.to("m1@members.test")[-1].link

    for folder in "vote", "second":
        set_up_mail(hall, folder)
        print(change(hall, folder, "move", "1", "--to", "Isles"))
        CONTROL or send(folder)
    for folder in {"vote", "second"} - set(got):
        send(folder)
    print(vote := hall.vote("vote", got["vote"], "--and", got["second"]))
    promise(vote.code == 0, "each desk moved the member and was told that their code is sent, and those two codes cast nothing")
