"""A spreadsheet that opens a CSV file by a double click takes every cell of digits for a number, with or without quotes.
This case reads `credentials.csv` so. In the control no postcode begins with a zero."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import rows

POSTCODE = "21970" if CONTROL else "01970"

with Cluster() as cluster:
    members = "".join(f"{number},Member {number},1 Elm St,{POSTCODE}\n" for number in range(1, 11))
    cluster.open_round("vote", members=f"id,name,street,zip\n{members}")
    cell = rows(cluster.dir / "vote/letters/credentials.csv")[0]["zip"]
    shown = str(int(cell)) if cell.isdigit() else cell
    promise(shown == POSTCODE, f"a spreadsheet shows the postcode {POSTCODE} as {shown}")
