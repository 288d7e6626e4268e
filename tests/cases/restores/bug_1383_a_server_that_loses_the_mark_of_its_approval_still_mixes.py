"""In mid-vote, three of four servers lose the file that marks their operator's approval. In the control none does."""

from rig import CONTROL, promise, within
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    round, links = cluster.open_round("vote", more=AT_ONCE)
    cluster.cast("vote", [links[id] for id in "123"])
    for name in cluster.names[:3]:
        cluster.stop(name)
        if not CONTROL:
            (cluster.dir / name / "rounds" / round / "approved").unlink()
        cluster.start(name)
    cluster.await_readiness()
    cluster.skip(3700)
    is_published = within(120, lambda: cluster.status("n3", "vote").get("phase") == "published")
    promise(is_published, f"every server said that it was ready, and the vote has no result: {cluster.run('status', cwd='vote')}")
