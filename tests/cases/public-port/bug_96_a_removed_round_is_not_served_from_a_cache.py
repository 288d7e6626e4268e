"""Behind deploy/nginx.conf, someone fetches the blob with the comments. The operator then removes the round."""

import subprocess

from rig import ROOT, promise, until, within
from rig.cluster import Cluster

COMMENT = b"Ring Ann on 555-1234"

with Cluster() as cluster:
    certify = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=x -out fullchain.pem -keyout privkey.pem"
    subprocess.run(certify.split(), cwd=cluster.dir, check=True, capture_output=True)
    site = (ROOT / "deploy/nginx.conf").read_text().replace("127.0.0.1:8080", cluster.urls["n0"].removeprefix("http://"))
    site = site.replace("/etc/parmix", str(cluster.dir)).replace("/var/cache", str(cluster.dir))
    scratch = "".join(f"{kind}_temp_path {cluster.dir}/{kind};" for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"])
    (cluster.dir / "main.conf").write_text(f"user root; daemon off; pid {cluster.dir}/pid; events {{}} http {{ {scratch}\n{site} }}")
    subprocess.Popen(["nginx", "-e", cluster.dir / "errors", "-c", cluster.dir / "main.conf"])
    cluster.urls["nginx"] = "https://127.0.0.1"
    until("nginx", lambda: cluster.ask("nginx", "/healthz")[0] == 200)

    round, links = cluster.open_round("vote", members=3, more="comment_bytes = 140")
    cluster.cast("vote", links.values(), "--comment", COMMENT.decode())
    cluster.close("vote")
    cluster.ok("finish", cwd="vote")
    blob = next(blob for blob in (cluster.dir / "vote/record/blobs").iterdir() if COMMENT in blob.read_bytes())
    path = f"{cluster.path('vote')}/v1/blobs/{blob.name}"
    until("the comments", lambda: COMMENT in cluster.ask("nginx", path)[1])
    cluster.ok("retire", "n0", "--round", round, "--record", "vote/record", "--remove")
    until("the node to drop the round", lambda: COMMENT not in cluster.ask("n0", path)[1])
    # nginx.conf says that no comment is kept for more than ten seconds.
    promise(within(15, lambda: COMMENT not in cluster.ask("nginx", path)[1]), "the cache still hands out the comments")
