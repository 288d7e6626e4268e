"""The console is killed during the second reminder. The officer then presses the button that the screen names.
In the control, it is killed during the first reminder."""

from rig import CONTROL, promise
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, members, press, set_up_mail, shown
from rig.smtp import Smtp

with Cluster() as cluster, open_chromium() as chromium:
    cluster.open_round("annual", members=members(60))
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    console = Console(cluster)
    officer = console.officer
    if not CONTROL:
        assert officer.job("annual", "remind", reminder=1)["outcome"]["sent"] == 60
        smtp.mails.clear()

    smtp.on_taken = lambda mail: len(smtp.mails) >= 10 and console.process.kill()
    page = officer.page(chromium, "vote/annual/turnout")
    page.get_by_label("Which reminder?").select_option("1" if CONTROL else "2")
    press(page, "Send a reminder")
    press(page, "Yes")
    console.process.wait(60)
    smtp.on_taken = lambda mail: None
    console.restart()

    page = officer.page(chromium, "vote/annual/turnout")
    print("After the restart:", shown(page).split("Reminders")[1].split("\n"))
    press(page, "Send a reminder")
    press(page, "Yes")
    print(officer.follow("annual", "remind")["outcome"])
    page.wait_for_timeout(2000)
    print("At the end:", shown(page).split("Reminders")[1].split("\n"))
    reached = len({mail.to for mail in smtp.mails})
    promise(reached == 60, f"the button that should go on with the reminder sent nothing: it has reached {reached} of 60")
