"""Server 7 has room for the board and the outputs, and not for the record. It is the last to be asked to shuffle or check the one batch.
Server 8 says that a blob of the record is lost. With `--control` it is honest."""

import re

from rig import CONTROL, promise, until, within
from rig.strangers import wait_until
from rig.stress import Federation

SMALL, LIAR, ROOM = 7, 8, 200 << 10

nodes = Federation("-n 12000 --window-s 5 --comment-bytes 0 --tidy", opens_in=15)
# On a fast machine the round would finish before the liar speaks. With so few verified copies, it stays on the board.
for node in nodes.nodes[:3]:
    settings = node.folder / "node.toml"
    settings.write_text("verify = false\n" + re.sub(r"(?m)^verify\b.*$", "", settings.read_text()))
nodes.give_own_disk(SMALL)
if not CONTROL:
    nodes.start(LIAR, lies=["false-loss"])
nodes.start_the_rest()
nodes.play()
wait_until(nodes.cutoff - 2)
nodes.resize(SMALL, nodes.used(SMALL) + ROOM)
until("the result", lambda: nodes.serves_result(0))
is_served = within(20, lambda: nodes.serves_result(SMALL))
within(90, lambda: "No space left" in nodes.log(SMALL))
stops = [line for line in nodes.log(SMALL).splitlines() if "No space left" in line]
print(*stops, f"{nodes.free(SMALL)} bytes are free.", sep="\n")
promise(not stops, f"one liar made an honest server run out of disk {len(stops)} times, for a blob that it never signed for")
promise(is_served, "a server with no room for the record does not serve the result")
