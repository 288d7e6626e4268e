"""core-4c. A server has `mirror = false`. After the vote its operator deletes the round's damaged `data`, as operator.md says.

In the control it has the default settings.
"""

import re
import shutil

from rig import CONTROL, promise, until, within
from rig.life import Life

with Life() as cluster:
    round, links = cluster.open_round("annual", members=3)
    register = cluster.register("annual")
    cluster.cast("annual", links.values())
    cluster.close("annual")
    name = f"n{cluster.status('n1', 'annual')['batches'][0]['steps'][0]['accepted']}"
    cluster.await_standing(register, round, "retired", name=name)
    until("its secret to go", lambda: not cluster.secret(name, round).exists())
    cluster.stop(name)
    if not CONTROL:
        settings = cluster.dir / name / "node.toml"
        settings.write_text("mirror = false\n" + re.sub(r"(?m)^mirror.*\n", "", settings.read_text()))
    shutil.rmtree(cluster.dir / name / "rounds" / round / "data")
    cluster.start(name)
    until("the result", lambda: cluster.get(name, cluster.path("annual") + "/v1/result"))
    is_whole = within(40, lambda: cluster.status(name, "annual").get("lost_blobs", True) is None)
    print(cluster.status(name, "annual").get("lost_blobs"), cluster.ask(name, "/readyz"))
    promise(is_whole, "for 40 s the server says that it is fetching blobs that it signed for, which every peer has, and fetches none")
