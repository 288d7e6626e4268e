"""A node may open 900 files. Four times as many members look at the ballot, and each page keeps its connection."""

import http.client
import os
import resource

from rig import promise
from rig.cluster import Cluster

FILES, MEMBERS = 900, 3600


class FewFiles(Cluster):
    def launch(self, name, before=()):
        super().launch(name, ["prlimit", f"--nofile={FILES}", *before])


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with FewFiles() as cluster:
    _, links = cluster.open_round("vote")
    port, path = int(cluster.urls["n0"].split(":")[-1]), f"{cluster.path('vote')}/v1/members/1?keep"
    pages, most_files = [], 0
    for member in range(MEMBERS):
        address = f"127.1.{member // 250}.{member % 250 + 1}"
        pages.append(page := http.client.HTTPConnection("127.0.0.1", port, timeout=30, source_address=(address, 0)))
        page.request("GET", path)
        page.getresponse().read()
        most_files = max(most_files, len(os.listdir(f"/proc/{cluster.running['n0'].pid}/fd")))
        promise(most_files < FILES * 9 // 10, f"the node has {most_files} files after {member} members")
    assert most_files > FILES // 2, "too few connections rested to fill the node"
    promise("Too many open files" not in cluster.log("n0"), "the node ran out of files")
    cluster.cast("vote", links.values())
