"""Q96, console.md: the console works behind a proxy that passes `Host` on and allows large uploads.

nginx has the guide's two lines, and the common `proxy_pass http://127.0.0.1:8600/;`. The control leaves out that last slash.
"""

from rig import CONTROL, promise
from rig.console_proxy import URL, console_behind_nginx
from rig.member import Hall

with Hall() as hall:
    hall.single()
    officer = console_behind_nginx(hall, "http://127.0.0.1:8600" + ("" if CONTROL else "/"))
    failed = {}
    for screen, label in ("pages", "ballot.html"), ("codes", "Download the list with the codes"), ("codes", "letters-00001.html"):
        officer.page.goto(f"{URL}/#/vote/vote/{screen}")
        address = officer.page.get_by_role("link", name=label, exact=True).get_attribute("href")
        status, text = officer.page.evaluate("async (address) => { const it = await fetch(address); return [it.status, await it.text()]; }", address)
        if status != 200:
            failed[label] = f"{status} {text}"
    promise(not failed, f"the console's own links fail: {failed}")
