"""Members 2 and 4 move North, which has two late places. No server answers for the first place, so 4 gets the second."""

import re

from rig import promise, until
from rig.links import Relayed

BUSY = b"HTTP/1.1 503 \r\ncontent-length: 0\r\n\r\n"
MEMBERS = "id,name,region\n" + "".join(f"{id},M,{'North' if id % 2 else 'Isles'}\n" for id in range(1, 13))
FIRST_PLACE = re.compile(rb"GET \S*/v1/members/14[ ?]")


class Gapped(Relayed):
    is_down = False

    async def intercept(self, name, request):
        return BUSY if self.is_down and FIRST_PLACE.match(request) else None


with Gapped() as cluster:

    def add(*args):
        return cluster.run("issuer", "add", *args, "--constituency", "North", cwd="vote")

    cluster.open_round("vote", members=MEMBERS, more='constituency_column = "region"\nlate_members = 2')
    cluster.ok("issuer", "revoke", 2, 4, "--to", "North", cwd="vote")
    cluster.is_down = True
    until("4 to get the second place", lambda: "voter number 15" in add(2, 4, "--patience", 3).text, 120)
    cluster.is_down = False
    promise("kept for members" in add("eve").text, "a kept place was given away")
    promise(add(2).code == 0, "a member who was moved has no place")
