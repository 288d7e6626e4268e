"""A borrower has three votes. The poll is won by Coast, by weight. One server's port swaps each group's counts, and leaves the totals.

It answers last, after 0.3 s, and a page keeps the last of the answers that agree.
Each member asks the servers in an order of their own, so all open the page. In the control none lies.
"""

import json
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import CONTROL, promise, until
from rig.member import Hall
from rig.society import society

POLL = '[[question]]\ntitle = "Venue"\noptions = ["Town", "Coast"]\n[constituency.Borrowers]\nweight = 3\n'
SLOW_LINKS = """{
    const ask = fetch, isFar = (url) => url.includes("/v1/summary") && url.startsWith("LIAR");
    window.fetch = (url, how) => new Promise((go) => setTimeout(go, isFar(String(url)) ? 300 : 0)).then(() => ask(url, how));
}"""

with Hall() as hall:

    class Liar(BaseHTTPRequestHandler):
        def do_GET(self):
            status, body = hall.ask("n1", self.path)
            if b'"by_track"' in body and not CONTROL:
                result = json.loads(body)
                for track in result["by_track"]:
                    track["tally"]["questions"][0]["counts"].reverse()
                body = json.dumps(result).encode()
            self.send_response(status or 503)
            self.send_header("Access-Control-Allow-Origin", "*")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    hall.ok("new", "vote")
    (hall.dir / "vote/members.csv").write_text(society())
    hall.plan(more='constituency_column = "class"\nauto_extend = "off"', questions=POLL)
    links = hall.invite("vote")
    for id in 1, 2, 3, 4, 5, 9, 10, 11:
        said = hall.vote("vote", links[str(id)], answer="Town" if id < 9 else "Coast")
        assert said.code == 0, said
    hall.close("vote")
    hall.stop("n0")
    port = ThreadingHTTPServer(("127.0.0.1", int(hall.urls["n0"].split(":")[-1])), Liar)
    threading.Thread(target=port.serve_forever, daemon=True).start()
    seen = []
    for link in links.values():
        phone = hall.phone("about:blank")
        phone.page.add_init_script(SLOW_LINKS.replace("LIAR", hall.urls["n0"]))
        phone.open(link)
        seen.append(until("the counts", lambda phone=phone: re.search("Venue.*One choice each.*", phone.text()), 30)[0])
        phone.context.close()
        if is_forged := re.search(r"by weight: \| Town \| 9 ", seen[-1]):
            break
    print(len(seen), seen[-1])
    promise(not is_forged, "one server has made the member's page show Town ahead by weight, 9 to 5, though Coast won")
