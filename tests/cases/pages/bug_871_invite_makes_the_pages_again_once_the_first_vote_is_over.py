"""organiser.md: the pages serve a register's later votes, so `invite` makes them again whatever became of the first, and writes no letters."""

import shutil

from rig import promises, until
from rig.life import Life
from rig.operator import AT_ONCE

with Life() as cluster:
    cluster.open_meeting("ended", more=AT_ONCE)
    aborted, _ = cluster.open_round("aborted", more=AT_ONCE, cutoff="in 9h")
    for name in "n0", "n1", "n2":
        cluster.ok("end-series", name)
        cluster.ok("abort", name, "--round", aborted, "--reason", "It is not needed.")

    # The pages of a corrected vote are of the round that was replaced, and a removed round has no status of its own.
    _, links = cluster.open_round("removed", members=6, more=AT_ONCE, open="in 10m")
    cluster.edit("removed", "in 10m", "in 0s")
    cluster.approve(removed := cluster.propose("removed"))
    cluster.await_standing(cluster.register("removed"), removed, "open")
    cluster.cast("removed", links.values())
    cluster.skip(3700)
    cluster.ok("finish", cwd="removed")
    for name in cluster.names:
        until("the retirement", (cluster.dir / name / "rounds" / removed / "retired").exists)
    for name in cluster.names:
        cluster.ok("retire", name, "--round", removed, "--remove", "--record", "removed/record", say="yes\n")

    checks = []
    for folder, code in ("ended", 0), ("aborted", 5), ("removed", 0):
        page, letters = cluster.dir / folder / "pages/ballot.html", cluster.dir / folder / "letters"
        made = page.read_bytes()
        shutil.rmtree(letters)
        for flags in [], ["--unapproved"]:
            page.write_text("The page of an earlier release.")
            said = cluster.run("invite", *flags, cwd=folder)
            checks += [
                (page.read_bytes() == made, f"`invite` {flags} makes no pages in {folder}: {said}"),
                (not letters.exists(), f"`invite` {flags} writes letters in {folder}"),
                (said.code == code, f"`invite` {flags} exits with {said.code} in {folder}"),
            ]
    promises(*checks)
