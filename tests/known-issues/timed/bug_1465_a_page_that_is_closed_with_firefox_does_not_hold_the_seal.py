"""Q3: a page says `left` when it is closed. P22: abandoned pages do not move the cutoff.

Five members leave their ballots uncast, and close Firefox 4 s before the close. One Firefox with five windows stands for them.
In the control the same windows are closed while Firefox runs on.
"""

import json
import os
import signal
import socket
import subprocess
import tempfile
import time

from rig import CONTROL, promise, until
from rig.member import Hall

PREFS = {"remote.prefs.recommended": False, "datareporting.policy.dataSubmissionEnabled": False, "browser.startup.homepage_override.mstone": "ignore"}


class Firefox:
    """Debian's Firefox, driven by Marionette."""

    def __enter__(self):
        profile = tempfile.mkdtemp()
        with open(f"{profile}/user.js", "w") as file:
            file.writelines(f'user_pref("{name}", {json.dumps(value)});\n' for name, value in PREFS.items())
        quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        self.process = subprocess.Popen(["firefox-esr", "--headless", "--marionette", "--profile", profile], env=os.environ | {"HOME": profile}, **quiet)
        self.socket = until("Firefox", lambda: (it := socket.socket()).connect_ex(("127.0.0.1", 2828)) == 0 and it, 90)
        self.reader = self.socket.makefile("rb")
        self.read()
        self.ask("WebDriver:NewSession")
        return self

    def __exit__(self, *_):
        if self.process.poll() is None:
            os.killpg(self.process.pid, signal.SIGKILL)

    def read(self):
        return json.loads(self.reader.read(int(b"".join(iter(lambda: self.reader.read(1) or b":", b":")))))

    def ask(self, command, **given):
        text = json.dumps([0, 1, command, given]).encode()
        self.socket.sendall(b"%d:%s" % (len(text), text))
        _, _, error, answer = self.read()
        assert not error, error
        return answer


with Hall() as hall, Firefox() as firefox:
    windows = [firefox.ask("WebDriver:NewWindow", type="window")["handle"] for _ in range(5)]
    links = list(hall.single(members=10, close="in 50s")[1].values())
    cutoff = hall.times("vote")["cutoff_ms"] / 1000
    hall.cast("vote", links[5:])
    for window, link in zip(windows, links, strict=False):
        firefox.ask("WebDriver:SwitchToWindow", handle=window)
        firefox.ask("WebDriver:Navigate", url=link)
        until("the ballot", lambda: firefox.ask("WebDriver:ExecuteScript", script="return !!document.querySelector('fieldset')", args=[])["value"], 20)
    assert time.time() < cutoff - 16, "the set-up was too slow"
    time.sleep(cutoff - 14 - time.time())
    if CONTROL:
        for window in windows:
            firefox.ask("WebDriver:SwitchToWindow", handle=window)
            firefox.ask("WebDriver:CloseWindow")
    else:
        # What the menu's Quit does, and closing the last window.
        firefox.ask("Marionette:Quit", flags=["eAttemptQuit"])
    time.sleep(cutoff + 20 - time.time())
    status = hall.status("n0", "vote")
    moved = status["cutoff_ms"] / 1000 - cutoff
    promise(status["phase"] != "intake", f"20 s after the cutoff the board is not sealed, and the cutoff has moved by {moved:.0f} s")
