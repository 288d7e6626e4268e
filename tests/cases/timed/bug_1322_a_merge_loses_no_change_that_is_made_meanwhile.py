"""A clerk at the hall changes one address while the hall's folder is being merged. The list is long, so a merge takes a moment.

The change must be in the merged desk, or else the merge or the clerk must be told. In the control it comes just before the merge.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise
from rig.console import members, set_up_mail
from rig.operator import AT_ONCE
from rig.smtp import Smtp
from rig.society import Office

COUNT, TRIES = 300_000, 20

with Office() as cluster, ThreadPoolExecutor() as pool:
    cluster.open_round("annual", members=members(COUNT), more=AT_ONCE + "printed_letters = false")
    cluster.await_desk("annual")
    shutil.rmtree(cluster.dir / "annual/letters")
    smtp, lost, took_s = Smtp(), [], 0
    set_up_mail(cluster, "annual")
    for id in range(TRIES + 1):
        shutil.rmtree(cluster.dir / "hall", ignore_errors=True)
        cluster.copy("annual", "hall")
        cluster.ok("issuer", "amend", COUNT - id, "--set", "address=1 New Road", cwd="hall")
        amend = ["issuer", "amend", id + 1, "--set", f"email=new{id}@members.test"]
        early = (CONTROL or not id) and cluster.run(*amend, cwd="hall")
        began = time.monotonic()
        merging = pool.submit(cluster.run, "issuer", "merge", "../hall", cwd="annual")
        time.sleep(took_s * id / TRIES)
        amended, merged = early or cluster.run(*amend, cwd="hall"), merging.result()
        took_s = took_s or time.monotonic() - began
        if merged.code != 0:
            cluster.ok("issuer", "merge", "../hall", cwd="annual")
        cluster.ok("mail", "--again", id + 1, cwd="annual", say="yes\n")
        print(f"try {id}: amend {amended.code}, merge {merged.code}, and the code went to {smtp.mails[-1].to}")
        if amended.code == 0 and smtp.mails[-1].to != f"new{id}@members.test":
            lost.append(f"{amended.out.strip()} / {merged.out.strip().splitlines()[-1]} / sent to {smtp.mails[-1].to}")
    promise(not lost, f"in {len(lost)} of {TRIES} tries a confirmed address was lost, and both commands gave exit code 0: {lost[:1]}")
