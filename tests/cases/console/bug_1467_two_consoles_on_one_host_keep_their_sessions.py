"""console.md: a session ends after 14 hours, or when the console stops.

Two consoles serve HTTPS on two ports of one host, and an officer signs in to both. In the control they serve HTTP on loopback.
"""

import json
import subprocess

from rig import CONTROL, promise
from rig.member import PASSWORD, Hall, Phone


def join(hall, context, port):
    (hall.dir / str(port)).mkdir()
    tls = [] if CONTROL else ["--url", f"https://localhost:{port}", "--tls-certificate", "chain.pem", "--tls-key", "key.pem"]
    command = [hall.parmix, "console", str(port), "--json", "--listen", f"127.0.0.1:{port}", *tls]
    process = hall.running[f"console {port}"] = subprocess.Popen(command, cwd=hall.dir, stdout=subprocess.PIPE, start_new_session=True)
    tab = Phone(context, json.loads(process.stdout.readline())["link"])
    tab.page.get_by_label("Your name").fill("Olive")
    for field in tab.page.locator("input[type=password]").all():
        field.fill(PASSWORD)
    tab.page.keyboard.press("Enter")
    return tab.sees("Sign out")


with Hall() as hall:
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out chain.pem"
    subprocess.run(request.split(), cwd=hall.dir, check=True, capture_output=True)
    context = hall.browser.new_context(ignore_https_errors=True)
    first = join(hall, context, 8600)
    join(hall, context, 8601)
    first.page.reload()
    promise("Sign out" in first.sees("Sign (in|out)").text(), "signing in to the second console has signed the officer out of the first")
