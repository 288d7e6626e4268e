"""One officer changes the mail's wording. Another, whose tab was open before, then saves only the password.
In the control, the second reloads the page first."""

from rig import CONTROL, promise
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, members, press, set_up_mail

with Cluster() as cluster, open_chromium() as chromium:
    cluster.open_round("annual", members=members(10))
    set_up_mail(cluster, "annual")
    console = Console(cluster)
    first, second = (it.page(chromium, "vote/annual/codes") for it in (console.officer, console.add("deputy", "officer")))

    def save(page):
        with page.expect_response(lambda it: it.request.method == "PUT"):
            press(page, "Save the mail settings")

    first.get_by_text("The server and the wording").click()
    first.get_by_text("The wording", exact=True).click()
    wording = first.get_by_label("The mail", exact=True)
    wording.fill(wording.input_value() + "\nThe notice that the rules demand.\n")
    save(first)
    def is_kept():
        return "the rules demand" in (cluster.dir / "annual/mail.txt").read_text()
    assert is_kept()
    if CONTROL:
        second.reload()
    second.get_by_text("The server and the wording").click()
    second.get_by_label("Mail password").fill("a password")
    save(second)
    promise(is_kept(), "the saved wording is gone, and neither officer was told")
