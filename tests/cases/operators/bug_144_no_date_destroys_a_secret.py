"""Too few servers keep the record. Just after the result they start with a date that is 400 days ahead: one alone, and then all."""

from rig import DAY, promise, until, within
from rig.cluster import Cluster

with Cluster() as cluster:
    servers = cluster.names[: cluster.servers]
    for name in servers[2:]:
        settings = cluster.dir / name / "node.toml"
        settings.write_text(settings.read_text().replace("mirror = true", "mirror = false"))
    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"]])
    cluster.close("vote")
    cluster.new("unapproved", open="in 2h", cutoff="in 3h")
    proposal = cluster.propose("unapproved")
    secrets = [cluster.secret(name, id) for name in servers for id in (round, proposal)]
    until("every server to take its key for the proposal", lambda: all(secret.exists() for secret in secrets))
    for name in cluster.names:
        cluster.stop(name)
    cluster.skip(400 * DAY)

    for names, seconds in (cluster.names[:1], 80), (cluster.names[1:], 30):
        for name in names:
            cluster.start(name)
        is_destroyed = within(seconds, lambda: not all(secret.exists() for secret in secrets))
        promise(not is_destroyed, "a server destroyed a secret by the date")
    promise(cluster.status("n0", "vote")["secret_overdue"], "a server does not say that its secret is overdue")
    alarm = f'parmix_secret_overdue{{round="{proposal[:12]}"}} 1'
    promise(alarm in cluster.get("n0", "/metrics").decode(), "no alarm for the secret of a proposal that was never approved")
