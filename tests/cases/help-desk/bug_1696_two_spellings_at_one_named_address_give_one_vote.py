"""The ids 1041 and 01041 have two forms of one name, and one address, in the columns that `address_columns` names.

In the control the street's column is headed "street".
"""

from rig import CONTROL, promise
from rig.office import shown
from rig.society import Office

with Office() as cluster:
    street = "street" if CONTROL else "road"
    rows = "1041,Bill Lee,4 Mill Lane,Leeds,LS1 4AB\n01041,William Lee,4 Mill Lane,Leeds,LS1 4AB\n"
    rows += "".join(f"{n},Member {n},{n} High Street,Leeds,LS2 1AA\n" for n in range(2000, 2012))
    cluster.new("annual", members=f"id,name,{street},town,postcode\n" + rows, more=f'address_columns = ["{street}", "town", "postcode"]')
    said, is_shown = shown(cluster, "annual")
    print(said)
    promise(not is_shown, "two spellings of one id that share an address were not refused, so both get a vote")
