"""The bodies end a series while its second vote is announced, which withdraws that vote. The chair asks for the result.

In the control the series is ended with no second call.
"""

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    series, links = cluster.open_meeting("congress", series='announce = "1m"')
    register = cluster.register("congress")
    cluster.hold("congress", "Motion 1", links)
    cluster.ok("chair", "result", cwd="congress/chair")
    if not CONTROL:
        second = cluster.call("congress", "Motion 2")
    for name in cluster.server_names[:3]:
        cluster.ok("end-series", name)
    cluster.await_standing(register, series, "ended")
    end = cluster.attempt(30, "chair", "result", cwd="congress/chair")
    print("result:", end)
    if CONTROL:
        assert end.code == 0 and "Motion 1" in end.text
    else:
        assert cluster.standing(register, second) == "withdrawn"
        print("result 2:", cluster.attempt(30, "chair", "result", 2, cwd="congress/chair"))
        is_named = "Motion 2" in end.text or "ote 2" in end.text
        promise(end.code not in (0, None) or is_named, "after the call of vote 2, `chair result` gives vote 1's, with no word of vote 2")
