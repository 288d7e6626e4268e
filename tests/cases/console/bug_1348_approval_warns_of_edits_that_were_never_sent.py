"""An officer has a vote approved, and then edits its settings."""

from rig import promise
from rig.console import Console, press, shown
from rig.operator import AT_ONCE
from rig.results import Votes, browser, shows

with Votes() as cluster, browser() as blank:
    cluster.new("vote", open="in 30m", more=AT_ONCE)
    officer = Console(cluster).officer
    assert officer.job("vote", "propose")["state"] == "done"
    cluster.approve(cluster.propose("vote"))

    def screen(step):
        return officer.page(blank.context.browser, f"vote/vote/{step}")

    assert shows(screen("approval"), r"Enough bodies have approved\.")
    details = screen("details")
    details.get_by_text("All settings", exact=True).click()
    source = details.get_by_label("The file round.toml")
    source.fill(source.input_value().replace("Annual vote", "The annual vote"))
    press(details, "Save the file")
    assert shows(details, "edited since the proposal")

    approval = screen("approval")
    assert shows(approval, "Enough bodies have approved")
    promise("They have not seen your edits" in shown(approval), "Approval calls settings approved that were never sent")
