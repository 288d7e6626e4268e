"""A name has a line break in its cell, and a statement a word processor's soft break. The control lacks a name."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import members, shown

QUESTION = '[[question]]\ntitle = "Who should be your delegate?"\noptions_from = "candidates.csv"\nseats = 1'
ROWS = ["North,,A nurse.\n"] if CONTROL else ['North,"Ines\nRao",\n', "North,Ines,A nurse.\vA mother.\n"]

with Cluster() as cluster:
    vague = []
    for number, row in enumerate(ROWS):
        cluster.new(f"vote{number}", members=members(), more='constituency_column = "region"', tail=QUESTION)
        (cluster.dir / f"vote{number}/candidates.csv").write_text("region,name,description\nNorth,Gita,\nNorth,Hugo,\n" + row)
        said, is_accepted = shown(cluster, f"vote{number}")
        if not is_accepted and not ("candidates.csv" in said.text and "line 4" in said.text):
            vague.append(str(said))
    promise(not vague, "the refusals name neither the file nor the line:\n" + "\n".join(vague))
