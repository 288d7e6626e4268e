"""Errors of a failed look-up, and a row of totals, in the two lists. The control has clean lists."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import members, shown

QUESTION = '[[question]]\ntitle = "Who should be your delegate?"\noptions_from = "candidates.csv"\nseats = 1\ncandidate_count = 4'
CANDIDATES = "region,name,description\nNorth,Gita,\nNorth,Hugo,\nSouth,Ines,\nSouth,Jon,\n"
ROWS = {
    'a constituency "#N/A"': ("5001,Bo Berg,9 Low Road,Town,#N/A\n5008,Cy Chen,3 Low Road,Town,#N/A\n", ""),
    'a candidate "#N/A"': ("", "North,#N/A,\n"),
    'a candidate "#REF!"': ("", "South,#REF!,\n"),
    'a candidate "Total"': ("", "North,Total,2\n"),
    'a member with the id "#NV"': ("#NV,Bo Berg,9 Low Road,Town,North\n5008,Cy Chen,3 Low Road,Town,North\n", ""),
}

with Cluster() as cluster:
    taken = []
    for number, (what, (member, candidate)) in enumerate(({"": ("", "")} if CONTROL else ROWS).items()):
        folder = f"vote{number}"
        cluster.new(folder, members=members(400) + member, more='constituency_column = "region"', tail=QUESTION)
        plan = cluster.dir / folder / "round.toml"
        plan.write_text(plan.read_text().replace("fewest_ballots = 1", 'lowest_turnout = "30%"'))
        (cluster.dir / folder / "candidates.csv").write_text(CANDIDATES + candidate)
        said, is_accepted = shown(cluster, folder)
        assert is_accepted or not CONTROL, said
        # A refusal would do, and so would a warning that names the line.
        if what and is_accepted and f"line {402 if member else 6}" not in said.text.lower():
            taken.append(what)
    promise(not taken, "with no refusal or warning, the vote has " + ", ".join(taken))
