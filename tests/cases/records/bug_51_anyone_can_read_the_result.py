"""A few addresses ask for the result and read none of it, and then 200 read the public page without pause."""

import subprocess
import threading
import time

from rig import program, promise, until
from rig.strangers import Rehearsal, request, stranger

run = Rehearsal("-n 3000 --window-s 10 --servers 3 --tolerate 1 --steady --tidy --full-comments", flags="--keep-nodes --wait-for-mirrors")
run.finish()
node = run.nodes[0]
subprocess.run([program("parmix"), "comments", node.folder, "--show"], check=True, capture_output=True)
subprocess.Popen([program("parmix"), "serve", node.folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
until("the comments", lambda: node.get(stranger(1000), "/v1/comments.csv")[0] == 200)

held = []
for number in [0, 0, 1, 1, 2, 2, 3, 4]:
    held.append(node.connect(stranger(number), window=4096))
    held[-1].sendall(request("GET", node.prefix + "/v1/comments.csv") * 20)
    # The first byte shows that the node has dealt with the request.
    held[-1].recv(1)
statuses = [node.get(stranger(2000 + number), "/v1/result.json")[0] for number in range(5)]
promise(statuses == [200] * 5, f"newcomers who asked for result.json were answered {statuses}")

visits = []


def visit(number):
    while True:
        status = node.get(stranger(number), "/")[0]
        if status == 200:
            visits.append(number)
        else:
            time.sleep(0.2)


for number in range(100, 300):
    threading.Thread(target=visit, args=[number], daemon=True).start()
until("the crowd to have had many pages each", lambda: len(visits) > 1000)
statuses = [node.get(stranger(3000 + number), "/v1/summary")[0] for number in range(20)]
# A node spreads addresses over 4,096 places, so one newcomer in twenty is taken for one of the crowd.
promise(statuses.count(200) >= 15, f"newcomers who asked for the summary were answered {statuses}")
