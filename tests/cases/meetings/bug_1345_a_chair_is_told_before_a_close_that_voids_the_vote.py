"""In a weighted vote all savers have voted, and only two of the borrowers, who need three to hide each other."""

from rig import promises, until
from rig.office import words_of
from rig.society import HEAD, Office, society

SHORT = "Borrowers needs 3 ballots, and has 2"
TIMES = 'chair_closes_from = "in 20s"\nchair_notice = "2s"\nclosing_period = "4s"\n'

with Office() as cluster:
    _, links = cluster.open_round("agm", members=society(), fewest=3, more=HEAD + TIMES, tail="[constituency.Borrowers]\nweight = 2\n")
    cluster.cast("agm", [links[str(id)] for id in range(1, 11)])
    until("the status to name the short group", lambda: SHORT in cluster.run("status", cwd="agm").out)
    cutoff_ms = cluster.status("n0", "agm")["cutoff_ms"]

    print(declined := cluster.run("chair", "close", cwd="agm/chair", say="no\n"))
    is_open = all(cluster.status(name, "agm")["cutoff_ms"] == cutoff_ms for name in cluster.names)
    print(confirmed := cluster.run("chair", "close", cwd="agm/chair", say="yes\n"))
    print(result := cluster.run("chair", "result", cwd="agm/chair"))
    reasons = [result.out, words_of(cluster.dir / "agm/chair/votes/1/result/report.html"), cluster.run("result", cwd="agm").out]
    promises(
        (declined.code != 0 and SHORT in declined.err and is_open, f"the chair is not told which group is short, or cannot say no: {declined}"),
        (confirmed.code == 0, f"the chair has confirmed, and cannot close the vote: {confirmed}"),
        (all(SHORT in text for text in reasons), f"the reason for the abort does not name the group: {reasons}"),
    )
