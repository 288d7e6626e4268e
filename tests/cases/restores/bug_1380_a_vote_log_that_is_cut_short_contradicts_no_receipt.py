"""Three nodes of eleven are down while a ballot gets its receipt. The others then stop. On five of them the vote log and the file of
blocks have zeros in place of their latest writes. They start with the three, and the member casts another ballot.

In the control the five logs also have a changed bit, which the nodes notice, and the board waits.
"""

import time

from rig import CONTROL, promise
from rig.operator import AT_ONCE
from rig.stories import Suspect, used, zero_from

DAMAGED, SOUND, AWAY = ["n0", "n1", "n2", "n3", "n4"], ["n5", "n6", "n7"], ["n8", "n9", "n10"]
LOG, BLOCKS = "journal/board/votes/log", "data/board/blocks"

with Suspect(9, 2, 3) as cluster:
    round, links = cluster.open_round("vote", more=AT_ONCE)
    cluster.cast("vote", [links["1"], links["2"]])
    time.sleep(2)
    # Each start begins a new log.
    cluster.stop_all()
    cluster.start_all()
    time.sleep(2)
    for name in AWAY:
        cluster.stop(name)
    kept = {file: used(file, unit) for name in DAMAGED for path, unit in ((LOG, 4096), (BLOCKS, 1)) for file in [cluster.board_file(name, path)]}
    submit = ["submit", links["3"], "--manifest", "manifest.json", "--patience", "25"]
    assert cluster.show(*submit, "--answer", "Yes", "--receipt", "first.bin", cwd="vote").code == 0
    cluster.stop_all()

    for file, size in kept.items():
        assert used(file) > size + (4096 if file.name == "log" else 0)
        zero_from(file, size)
        if CONTROL and file.name == "log":
            data = bytearray(file.read_bytes())
            data[40] ^= 1
            file.write_bytes(data)
    logged = {name: len(cluster.log(name)) for name in DAMAGED}
    for name in DAMAGED + AWAY:
        cluster.start(name)
    second = cluster.show(*submit, "--answer", "No", "--receipt", "second.bin", cwd="vote")
    for name in DAMAGED:
        print(name, "says of its journal:", [line[-90:] for line in cluster.log(name)[logged[name] :].splitlines() if "vote journal" in line])
    if second.code == 0:
        cluster.close("vote")
        cluster.ok("finish", cwd="vote")
        for receipt in "first.bin", "second.bin":
            print(receipt, cluster.run("verify", "record", "--receipt", receipt, cwd="vote").text.splitlines()[-1])
    promise(second.code != 0, "one member has receipts for two ballots, and the first is not counted")
