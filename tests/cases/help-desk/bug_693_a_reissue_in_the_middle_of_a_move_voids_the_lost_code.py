"""Two issuers. The first has moved a member, and the second has not yet. The first's letter is lost, and it reissues. In the control there is no move."""

from rig import CONTROL, promise
from rig.member import Hall, two_issuers

MEMBERS = "id,name,region\n" + "".join(f"{it},Member {it},{'North' if it <= 4 else 'Isles'}\n" for it in range(1, 9))

with Hall() as hall:
    _, links = two_issuers(hall, MEMBERS, 'constituency_column = "region"')
    hall.desk("move", "2" if CONTROL else "1", "--to", "Isles")
    print(reissue := hall.run("issuer", "reissue", "1", cwd="vote"))
    print(lost := hall.vote("vote", links["1"][0], "--and", links["1"][1]))
    promise(reissue.code != 0 or lost.code != 0, 'the desk said "the old one no longer works", and the lost letter then got a receipt')
