"""An operator gives each command to a node whose port answers and whose registers are still starting.

The case holds the lock on each board's journal, as a process that is slow to die does, so the node stays in that state.
"""

import fcntl
import os

from rig import promise, promises, until, within
from rig.cluster import STARTING
from rig.life import Life, utc

with Life() as cluster:
    annual, links = cluster.open_round("annual", more='approve_by = "in 0s"')
    register = cluster.register("annual")
    cluster.cast("annual", [links["1"]])
    cluster.close("annual")
    cluster.await_standing(register, annual, "retired", name="n0")
    cluster.later("open", "annual", cutoff="in 3h", more='latest_cutoff = "in 4h"')
    cluster.approve(open_round := cluster.propose("open"))
    cluster.await_standing(register, open_round, "open")
    proposals = []
    for folder, hour in ("wanted", 5), ("unwanted", 7):
        cluster.later(folder, "annual", open=f"in {hour}h", cutoff=f"in {hour + 1}h")
        proposals.append(cluster.propose(folder))
        cluster.await_proposal("n0", proposals[-1])
    wanted, unwanted = proposals
    cluster.new_meeting("congress", open="in 2h")
    cluster.approve_series(series := cluster.propose_series("congress"))
    cluster.await_standing(cluster.register("congress"), series, "approved", name="n0")

    cluster.stop("n0")
    locks = [os.open(it, os.O_RDONLY) for it in (cluster.dir / "n0").glob("registers/*/journal/**/.hold")]
    assert len(locks) == 2
    for lock in locks:
        fcntl.flock(lock, fcntl.LOCK_EX)
    cluster.start_port("n0")
    until("both registers to be starting", lambda: cluster.ask("n0", "/readyz")[1].count(STARTING) == 2)

    def expect(code: int, words: str, command: str, *more: object) -> None:
        said = cluster.run(command, "n0", *more, say="yes\n")
        promise(said.code == code and words in said.text, f"{command} {more}: {said}")

    cutoff_ms = cluster.times("open")["cutoff_ms"] // 1000 * 1000 + 600_000
    expect(0, "The vote open", "rounds")
    expect(0, "KEY1-", "approve", "--round", wanted)
    expect(0, "Removed the proposal", "retire", "--round", unwanted, "--remove")
    expect(0, "KEY1-", "backup", "--round", open_round)
    expect(0, "shows comments", "comments", "--round", annual, "--show")
    expect(4, "has NOT moved yet", "extend", "--round", open_round, "--until", utc(cutoff_ms))
    expect(3, "too late", "extend", "--round", annual, "--until", utc(cutoff_ms))
    expect(3, "too late", "abort", "--round", annual, "--reason", "A mistake")
    expect(0, "on the board", "abort", "--round", open_round, "--reason", "A mistake")
    expect(0, "on the board", "end-series")
    expect(1, "show that the round has ended", "retire", "--round", open_round)
    expect(1, "another process", "serve")
    expect(0, "no longer serves it", "retire", "--round", annual, "--remove")
    promise(STARTING.decode() in cluster.run("preflight", "n0").out, "preflight does not say what /readyz objects to")
    promise(cluster.vote_in(open_round, links["2"], "Yes", via="n0").code == 0, "a member who names this node gets no receipt")
    assert cluster.ask("n0", "/readyz")[1].count(STARTING) == 2

    for lock in locks:
        os.close(lock)
    promise(within(90, lambda: cluster.get("n0", "/readyz")), f"the node does not start: {cluster.ask('n0', '/readyz')}")
    for name in "n1", "n2":
        cluster.run("extend", name, "--round", open_round, "--until", utc(cutoff_ms))

    def approvals() -> list[int] | None:
        return next((it["approvals"] for it in cluster.board(register).get("rounds", []) if it["id"] == wanted), None)

    promises(
        (within(90, lambda: approvals() == [0]), "the approval never reaches the board"),
        (within(90, lambda: cluster.status("n0", "open").get("cutoff_ms") == cutoff_ms), "the consent to extend is lost"),
        (within(90, lambda: cluster.status("n0", "open").get("abort_requests") == [0]), "the request to abort is lost"),
        (within(90, lambda: not cluster.get("n0", cluster.path("annual") + "/v1/result")), "the removed round is served"),
        (cluster.secret("n0", open_round).exists(), "the open round's secret is gone"),
    )
