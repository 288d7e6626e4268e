"""docs/elections.md: "`parmix result record --count-sheet` prints every stage."

Two constituencies rank the same options, and choose differently. In the control each one's title has its name.
"""

from rig import CONTROL, promise
from rig.results import Votes, election

MEMBERS = "id,name,region\n" + "".join(f"{n},Member {n},{'North' if n <= 5 else 'Isles'}\n" for n in range(1, 11))
SHARED = election(["Pay", "Hours"], 1, "What comes first?") + 'only_in = ["North", "Isles"]\n'
NAMED = "".join(election(["Pay", "Hours"], 1, f"{it}: what comes first?") + f'only_in = ["{it}"]\n' for it in ("North", "Isles"))

with Votes() as cluster:
    _, links = cluster.open_round("vote", members=MEMBERS, more='constituency_column = "region"', tail=NAMED if CONTROL else SHARED)
    cluster.cast("vote", [links[n] for n in "123"], "--local", "1,2")
    cluster.cast("vote", [links[n] for n in "678"], "--local", "2,1")
    cluster.close("vote")
    cluster.ok("finish", cwd="vote")
    sheets = cluster.ok("result", "vote/record", "--count-sheet").out
    print(sheets)
    promise("North" in sheets and "Isles" in sheets, "two sheets have one heading and different winners, and neither names its constituency")
