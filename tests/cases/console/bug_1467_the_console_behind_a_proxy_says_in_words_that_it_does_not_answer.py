"""Q96: behind the guide's nginx, the console's page says what it says without it.

The console stops while the projector shows a vote. Without a proxy the hall reads "The console does not answer", which is the control.
"""

from rig import CONTROL, promise
from rig.console_proxy import URL, console_behind_nginx
from rig.member import Hall, Phone

with Hall() as hall:
    hall.meeting()
    hall.call("The accounts")
    if CONTROL:
        projector = hall.console()[1]
    else:
        projector = Phone(console_behind_nginx(hall).context, f"{URL}/#/projector/vote")
    projector.sees("Closes in")
    hall.stop("console")
    said = projector.shows("does not answer", 10)
    promise(said and "<html>" not in projector.text(), f"the hall reads: {projector.text()}")
