"""Three true lists, each with the right member_count. The control leaves out the one member who is refused."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import shown

LISTS = [
    ("email", "email\nada@example.org\nbo@example.org\ncy@example.org\n", "di@example.email\n"),
    ("id", "id\nada\nbo\ncy\n", "david\n"),
    ("id", "id,name\nada1,Ada Lee\nbo77,Bo Berg\ncy3,Cy Chen\n", "suma,Suma Rao\n"),
]

with Cluster() as cluster:
    refusals = []
    for number, (column, rows, member) in enumerate(LISTS):
        more = f'id_column = "{column}"\nmember_count = {3 if CONTROL else 4}'
        cluster.new(f"vote{number}", members=rows + ("" if CONTROL else member), more=more)
        said, is_accepted = shown(cluster, f"vote{number}")
        refusals += [] if is_accepted else [str(said)]
    promise(not refusals, "true lists are refused, though member_count agrees:\n" + "\n".join(refusals))
