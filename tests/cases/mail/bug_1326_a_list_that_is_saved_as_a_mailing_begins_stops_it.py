"""A mailbox is mended in the members' list just after `parmix mail` has started, while the mail server is slow to greet it.

In the control the list is saved a moment later, once the first mail has gone.
"""

import threading
import time

from rig import CONTROL, edit, promise
from rig.console import in_background, set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

called = threading.Event()


class Slow(Smtp):
    def verify_request(self, *_):
        if not called.is_set():
            called.set()
            time.sleep(3)
        return True


with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    has_mailed = threading.Event()
    smtp = Slow(on_taken=lambda mail: has_mailed.set())
    set_up_mail(cluster, "annual", connections=1, per_minute=120)
    mailing = in_background(cluster, "annual", "mail")
    assert (has_mailed if CONTROL else called).wait(60)
    edit(cluster.dir / "annual/members.csv", "m19@", "mended@")
    saved = time.monotonic()
    print(mailing.communicate()[0], f"[exit {mailing.returncode}]")
    promise(
        not smtp.to("m19@members.test"),
        f"the mailing went on for {time.monotonic() - saved:.0f} s after the list was saved, and a code went to the old mailbox",
    )
