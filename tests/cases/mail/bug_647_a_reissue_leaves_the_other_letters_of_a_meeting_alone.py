"""A meeting's letters wait for the post. While a motion is open, the desk reissues one of those members. The control calls none."""

import re

from rig import CONTROL, promise, until
from rig.console import change
from rig.operator import Bodies

with Bodies() as cluster:
    cluster.meeting("congress")
    change(cluster, "congress", "reissue", "9")
    cluster.ok("mail", "--again", "2", "3", cwd="congress")
    [file] = cluster.dir.glob("congress/letters-by-post-*/letters-00001.html")

    def letter():
        text = re.sub(r"\s+", " ", re.sub(r"<style.*?</style>|<svg.*?</svg>|<[^>]*>", " ", file.read_text(), flags=re.S))
        return text[text.index("Member 3") :]

    before = letter()
    if not CONTROL:
        until("the call", lambda: cluster.run("chair", "call", "Motion one", "--for", "5m", cwd="congress/chair").code == 0, 60)
    change(cluster, "congress", "reissue", "2")
    print(before[:500], letter()[:500], sep="\n")
    promise(letter() == before, "another member's letter for the whole meeting now names one motion, and its five minutes")
