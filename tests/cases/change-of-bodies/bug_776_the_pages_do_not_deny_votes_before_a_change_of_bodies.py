"""P337, P75, P72: the new pages do not deny the votes before a change of bodies. The control's later vote keeps the bodies."""

import shutil

import rig.cluster
import rig.operator
from rig import CONTROL, promises
from rig.member import CHECKER, Hall
from rig.operator import AT_ONCE, Bodies

for module in rig.operator, rig.cluster:
    module.PLAN = module.PLAN.replace("localhost:1/", "localhost:8001/").replace("localhost:2/", "localhost:8002/")

OR_CANNOT_TELL = "" if CONTROL else "|before the servers changed"


class Both(Bodies, Hall):
    pass


with Both() as hall:
    round, links = hall.open_round("vote", more=AT_ONCE)
    folder = hall.dir / "vote"
    phone = hall.phone(links["1"]).cast("Yes").open("about:blank")
    hall.ok("submit", links["2"], "--answer", "Yes", cwd="vote")
    hall.close("vote")
    hall.ok("finish", cwd="vote")
    hall.await_retirement(round)
    if CONTROL:
        hall.later("autumn", "vote", open="in 70m", cutoff="in 5h")
        hall.approve(hall.propose("autumn"))
    else:
        hall.change_bodies("autumn", "vote")
        hall.ok("invite", cwd="autumn")
        for page in (hall.dir / "autumn/pages").glob("*.html"):
            shutil.copy(page, folder / "pages")
    hall.skip(4300)

    phone.open(links["1"].replace("/#", "/?uncached#")).sees("Review my ballot").wait(1.5)
    phone.page.get_by_text("Other votes").click()
    phone.sees("No other vote|Annual vote" + OR_CANNOT_TELL).wait(2)
    phone.page.get_by_text("Asking the servers").wait_for(state="hidden")
    others = phone.text()
    checker = hall.phone(CHECKER).sees("autumn")
    checker.page.set_input_files("#receipt", folder / "receipt.bin")
    receipt = checker.sees("not a receipt|This ballot is in the box" + OR_CANNOT_TELL).text()
    hall.host(8003, "audit.html")
    audit = hall.phone("http://localhost:8003/").sees("Check a saved record")
    audit.wait(3)
    audit.page.set_input_files("#folder", folder / "record")
    if CONTROL or "Verify this record" in audit.sees("Verify this record|Go back").text():
        audit.press("Verify this record")
    verdict = audit.sees("fails the check|The count is right" + OR_CANNOT_TELL).text()
    promises(
        ("No other vote has been held" not in others, "a member who voted in this browser reads: No other vote has been held with this letter"),
        ("not a receipt" not in receipt, f"of a true receipt, the checker says: {receipt}"),
        ("fails the check" not in verdict, f"of a right record, the audit page says: {verdict}"),
    )
