"""Two issuers. The first alone has moved member 1 and revoked member 2, who both vote as before. In the control it has done neither."""

from rig import CONTROL, promises
from rig.console import set_up_mail
from rig.member import Hall, two_issuers
from rig.smtp import Smtp

MEMBERS = "id,name,email,region\n" + "".join(f"{it},Member {it},m{it}@members.test,{'North' if it <= 4 else 'Isles'}\n" for it in range(1, 9))

with Hall() as hall:
    _, links = two_issuers(hall, MEMBERS, 'constituency_column = "region"')
    if not CONTROL:
        hall.desk("move", "1", "--to", "Isles")
        hall.desk("revoke", "2")
    smtp = Smtp()
    set_up_mail(hall, "vote")
    print(first := hall.ok("mail", cwd="vote"))
    print(hall.ok("mail", "--reminder", 1, cwd="vote"))
    got = len(smtp.to("m1@members.test"))
    print(again := hall.run("mail", "--again", 1, cwd="vote"))
    print(hall.ok("issuer", "look-up", 1, 2, cwd="vote"))
    assert all(hall.vote("vote", links[id][0], "--and", links[id][1]).code == 0 for id in "12")
    promises(
        (got == 2, f"a member who can vote, and has not, got {got} mails of a mailing and a reminder"),
        ("has no vote" not in again.text, 'the desk is told that a member who can vote "has no vote"'),
        ("no row on file" not in first.text, "the mailing says that members who are in the list have no row on file"),
    )
    promises(
        ({mail.link for mail in smtp.to("m1@members.test")} == {links["1"][0]}, "the member who is half moved got a code that casts nothing"),
        (CONTROL or "2,,,tell the other issuer" in (hall.dir / "vote/not-mailed.csv").read_text(), "the member who is half revoked is skipped in silence"),
    )
