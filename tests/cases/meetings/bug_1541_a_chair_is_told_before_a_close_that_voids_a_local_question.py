"""Bug 1345's kind. All savers have voted, and two of the borrowers, whose own question needs three. In the control a third borrower votes."""

from rig import CONTROL, promise
from rig.society import HEAD, Office, society

TIMES = 'chair_closes_from = "in 20s"\nchair_notice = "2s"\nclosing_period = "4s"\n'
LOCAL = '[[question]]\ntitle = "Who should sit for the borrowers?"\noptions = ["Ann", "Bo"]\nseats = 1\nonly_in = ["Borrowers"]\n'

with Office() as cluster:
    _, links = cluster.open_round("agm", members=society(), fewest=3, more=HEAD + TIMES, tail=LOCAL)
    cluster.cast("agm", [links[str(id)] for id in range(1, 9)])
    cluster.cast("agm", [links[str(id)] for id in range(9, 12 if CONTROL else 11)], "--local", "Ann")
    print(status := cluster.run("status", cwd="agm"))
    print(close := cluster.run("chair", "close", cwd="agm/chair", say="no\n"))
    if close.code == 0:
        print(result := cluster.ok("chair", "result", cwd="agm/chair"))
        is_void = "never decrypted" in result.text
        promise(not is_void or "Borrowers" in close.text, f"the close voids the borrowers' election, and the chair was neither told nor asked: {close}")
