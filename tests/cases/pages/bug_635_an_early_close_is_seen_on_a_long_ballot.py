"""The chair closes a one-minute election early, while a member reads the last of ten candidates. In the control the member is at the top."""

from rig import CONTROL, promise, until
from rig.member import Hall, in_view

with Hall() as hall:
    links = hall.meeting()
    names = [f"Candidate {letter}" for letter in "ABCDEFGHIJ"]
    (hall.dir / "vote/chair/it.toml").write_text(f'title = "Election"\n[[question]]\ntitle = "Who?"\noptions = {names}\nseats = 1\n')
    phone = hall.phone(links["1"])
    until("the call", lambda: hall.chair("call", "--file", "it.toml", "--for", "1m").code == 0)
    phone.sees("Candidate J").wait(3)
    if not CONTROL:
        phone.page.get_by_text("Candidate J").evaluate("it => it.scrollIntoView({block: 'end'})")
    before = set(in_view(phone).split(" | "))
    assert hall.chair("close", "--yes").code == 0
    phone.wait(2)
    print(now := in_view(phone))
    new = set(now.split(" | ")) - before - {*names, "No answer", "Review my ballot"}
    promise(new, "the vote closes in two seconds, and nothing on the member's screen has changed")
