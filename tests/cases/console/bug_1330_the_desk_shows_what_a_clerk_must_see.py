"""A clerk searches for a misspelt name that another row has by chance, and asks to empty a cell. An officer confirms that."""

from rig import promise, within
from rig.chromium import open_chromium
from rig.console import Console, change, members, press, shown
from rig.operator import AT_ONCE, Bodies

LIST = members(8) + "9,Catherine Thompson,cath@members.test,2 Mill Lane\n10,Katherine Jones,kj@members.test,4 Thomson Road\n"

with Bodies() as cluster, open_chromium() as chromium:
    cluster.open_round("annual", members=LIST, more=AT_ONCE)
    change(cluster, "annual", "revoke", "8")
    console = Console(cluster)
    page = console.add("clerk").page(chromium, "desk/annual")
    page.get_by_label("Name, address or number").fill("Katherine Thomson")
    press(page, "Search")
    page.get_by_role("button", name="Help 10", exact=True).wait_for()
    promise("Catherine Thompson" in shown(page), "a row that has the words by chance hides the member who is meant")

    press(page, "Help 9")
    page.get_by_text("Changes that take a second person").click()
    page.get_by_label("email", exact=True).first.fill("")
    page.get_by_label("address", exact=True).first.fill("7 New Road")
    press(page, "Change the address")
    page.get_by_text("It waits for a second person").wait_for()
    second = console.officer.page(chromium, "desk/annual")
    second.get_by_role("button", name="Confirm", exact=True).wait_for()
    promise("(emptied)" in shown(second), "the second person cannot see that the request empties a cell")

    press(second, "Confirm")
    second.get_by_text("Done for member 9").wait_for()
    is_renewed = within(60, lambda: "cath@members.test" not in shown(page) and "7 New Road" in shown(page))
    promise(is_renewed and "Nothing changes until" not in shown(page), f"the clerk's card stays old: {shown(page)}")
