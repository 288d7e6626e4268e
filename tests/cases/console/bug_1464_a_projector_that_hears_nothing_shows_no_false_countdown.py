"""P55, Q16, Q96: a screen shows no false phase or cutoff, and says so when its network falls silent.

Every packet from the projector to the console is dropped, and the chair closes the vote by the command. The control drops none.
"""

import subprocess
import time

from rig import CONTROL, promise
from rig.member import Hall

CUT = "table ip hall {\n chain in {\n type filter hook input priority 0; tcp dport 8600 drop;\n }\n}\n"

with Hall() as hall:
    hall.meeting()
    hall.call("The accounts")
    projector = hall.console()[1].sees("Closes in")
    if not CONTROL:
        subprocess.run(["nft", "-f", "-"], input=CUT, text=True, check=True)
    silent_since = time.monotonic()
    assert (closed := hall.chair("close", "--yes")).code == 0, closed
    print(closed)
    projector.wait(max(5, silent_since + 40 - time.monotonic()))
    is_warned = projector.page.locator("[role=alert]").first.inner_text().strip() != ""
    promise(is_warned or "Closes in" not in projector.text(), f"the vote is over, and after 40 s of silence the hall reads: {projector.text()}")
