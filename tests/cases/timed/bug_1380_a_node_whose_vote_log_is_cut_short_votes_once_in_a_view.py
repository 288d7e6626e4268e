"""Two nodes of five are down, and a leader proposes a block with a ballot. All stop, and the leader's log has zeros in place of its
latest records. All start, and another ballot comes. The case reads the leader's votes from its logs. In the control no log is damaged.
"""

import json
import struct
import time

from rig import CONTROL, promise
from rig.operator import AT_ONCE
from rig.stories import Suspect, used, zero_from

LOG = "journal/board/votes/log"


def varint(data, at):
    value = shift = 0
    while True:
        value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
        if data[at - 1] < 128:
            return value, at


def notarized(name):
    """The views and blocks of a node's own votes to notarize, where such a vote begins the view's section."""
    data, at, votes = cluster.board_file(name, LOG).read_bytes(), 0, set()
    while length := int.from_bytes(data[at : at + 4], "little"):
        record, place = data[at + 36 : at + 36 + length], 4
        for _ in range(int.from_bytes(record[:4], "little")):
            view, is_there = struct.unpack_from("<Q?", record, place)
            size = is_there and 4 + int.from_bytes(record[place + 9 : place + 13], "little")
            section, place = record[place + 13 : place + 9 + size], place + 9 + size
            if section:
                _, start = varint(section, 0)
                if section[start] == 0:
                    start += 1
                    for _ in "epoch", "view", "parent":
                        _, start = varint(section, start)
                    votes.add((view, section[start : start + 32].hex()))
        at += -(-(36 + length) // 4096) * 4096
    return votes


with Suspect() as cluster:
    round, links = cluster.open_round("vote", members=50, more=AT_ONCE)
    cluster.cast("vote", [links["50"]])
    time.sleep(2)
    leaders = sorted(cluster.names, key=lambda name: json.loads((cluster.dir / name / "public.json").read_text())["node"]["key"])
    for turn in range(1, 12 if CONTROL else 48, 2):
        cluster.stop_all()
        cluster.start_all()
        time.sleep(2)
        for name in "n3", "n4":
            cluster.stop(name)
        before = {name: (notarized(name), used(cluster.board_file(name, LOG), 4096)) for name in cluster.running}
        assert cluster.vote("vote", links[str(turn)], "--patience", "2").code == 4
        cluster.stop_all()
        forgotten = {name: notarized(name) - votes for name, (votes, _) in before.items()}
        if not CONTROL:
            for name, votes in forgotten.items():
                if any(leaders[view % 5] == name for view, _ in votes):
                    zero_from(cluster.board_file(name, LOG), before[name][1])
        cluster.start_all()
        cluster.cast("vote", [links[str(turn + 1)]])
        for name, votes in forgotten.items():
            twice = [(view, old[:12], new[:12]) for view, old in votes for again, new in notarized(name) if again == view and new != old]
            print(turn, name, [(view, block[:12]) for view, block in votes], twice)
            promise(not twice, f"{name} voted for two blocks in one view: {twice}, and logged {cluster.log(name).count('journal')} lines about its journal")
