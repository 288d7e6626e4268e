"""Ten addresses ask a node for record.tar and read none of it. A newcomer then asks for it."""

import subprocess

from rig import program, promise, until
from rig.strangers import Rehearsal, request, stranger

PATH = "/v1/record.tar"

run = Rehearsal("-n 3000 --window-s 10 --servers 3 --tolerate 1 --steady --tidy --full-comments", flags="--keep-nodes --wait-for-mirrors")
run.finish()
node = run.nodes[0]
subprocess.Popen([program("parmix"), "serve", node.folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
until("the record", lambda: node.get(stranger(1000), PATH)[0] == 200)

held = []
for number, connections in enumerate([2] * 6 + [1] * 4):
    for _ in range(connections):
        held.append(node.connect(stranger(number), window=4096))
        held[-1].sendall(request("GET", node.prefix + PATH) * 20)
        # The first byte shows that the node has dealt with the request.
        held[-1].recv(1)
statuses = [node.get(stranger(2000 + number), PATH)[0] for number in range(5)]
assert set(statuses) <= {200, 429, 503}, statuses
promise(statuses.count(200) == len(statuses), f"newcomers were answered {statuses}")
