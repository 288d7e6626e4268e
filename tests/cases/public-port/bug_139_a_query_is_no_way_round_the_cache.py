"""Behind deploy/nginx.conf, a stranger asks for the roll and a blob under twenty spellings each."""

import subprocess

from rig import ROOT, promise, until
from rig.cluster import Cluster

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

    round, links = cluster.open_round("vote", members=3)
    cluster.cast("vote", links.values())
    cluster.close("vote")
    cluster.ok("finish", cwd="vote")
    api, record = f"{cluster.path('vote')}/v1", cluster.dir / "vote/record"

    def copies_of(content):
        return sum(kept.read_bytes().endswith(content) for kept in (cluster.dir / "parmix-record").iterdir())

    files = {"roll": record / "roll.bin", **{f"blobs/{blob.name}": blob for blob in (record / "blobs").iterdir()}}
    for path, file in files.items():
        content = file.read_bytes()
        until(path, lambda: cluster.ask("nginx", f"{api}/{path}") == (200, content))
        for number in range(20):
            assert cluster.ask("nginx", f"{api}/{path}?{number}") == (200, content)
        promise(not content or copies_of(content) <= 1, f"nginx keeps {path} once for each query")
    assert copies_of(files["roll"].read_bytes()) == 1
    for query in ["from=1", "from=2", "from=1&short=true", "from=01&x"]:
        assert cluster.ask("nginx", f"{api}/blocks?{query}") == cluster.ask("n0", f"{api}/blocks?{query}")
