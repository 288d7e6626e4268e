"""docs/promises.md P89: "A stock web server with a record's folder is enough to verify it, with every node gone."

The nodes are gone, and at two servers' addresses an ordinary web page answers every request with 200.
In the control, nothing answers there. It needs nginx.
"""

import shutil
import subprocess

from rig import CONTROL, promise, until
from rig.results import Votes

with Votes() as cluster:
    round, _ = cluster.hold("vote", [["Yes"]] * 3)
    cluster.ok("fetch", "record", "--url", cluster.urls["n0"], "--round", round)
    for name in cluster.names:
        cluster.stop(name)

    page = 'default_type text/html; return 200 "<!doctype html><title>Thank you</title><p>The vote is over.";'
    sites = [f"server {{ listen {cluster.urls[name][7:]}; {page} }}" for name in ([] if CONTROL else ["n0", "n1"])]
    temporary = " ".join(f"{kind}_temp_path {cluster.dir};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (cluster.dir / "nginx.conf").write_text(f"""daemon off; master_process off; pid {cluster.dir}/nginx.pid; events {{}}
        http {{ access_log off; {temporary} server {{ listen 127.0.0.1:8080; root {cluster.dir}; }} {" ".join(sites)} }}""")
    nginx = subprocess.Popen([shutil.which("nginx") or "/usr/sbin/nginx", "-e", "stderr", "-c", cluster.dir / "nginx.conf"])
    try:
        cluster.urls["mirror"] = "http://127.0.0.1:8080/record"
        until("the mirror", lambda: cluster.get("mirror", "/manifest.json"), 10)
        said = cluster.run("verify", "--follow", "copy", "--mirror", cluster.urls["mirror"], "--round", round, timeout=120)
    finally:
        nginx.terminate()
    print(f"[exit {said.code}]", said.out[-300:])
    cluster.ok("verify", "copy", "--round", round)
    promise(said.code == 0, "`verify --follow --mirror` refuses a record that the offline check finds right")
