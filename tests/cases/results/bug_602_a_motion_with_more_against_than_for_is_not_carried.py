"""The options "Accept", "No view" and "Decline" are taken for: for, against, abstain. The control says "No opinion"."""

import json

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import shown

OPTIONS = ["Accept", "No opinion" if CONTROL else "No view", "Decline"]

with Cluster() as cluster:
    cluster.new("vote")
    plan = cluster.dir / "vote/round.toml"
    plan.write_text(plan.read_text().replace('["Yes", "No"]', json.dumps(OPTIONS)))
    if not shown(cluster, "vote")[1]:
        # A refusal is right. The organiser then says what each option is.
        plan.write_text(plan.read_text() + f'roles = {{ for = "Accept", abstain = "{OPTIONS[1]}", against = "Decline" }}\n')
    cluster.approve(cluster.propose("vote"))
    answers = [OPTIONS[0]] * 2 + [OPTIONS[1]] + [OPTIONS[2]] * 7
    for link, answer in zip(cluster.invite("vote").values(), answers, strict=False):
        said = cluster.vote("vote", link, answer=answer)
        assert said.code == 0, said
    cluster.close("vote")
    said = cluster.ok("finish", cwd="vote")
    print(said.out.split("Anonymity")[0])
    result = (cluster.dir / "vote/result/result.json").read_text()
    assert '"carried"' in result or '"lost"' in result, result
    promise('"lost"' in result, "2 accept, 7 decline and 1 has no view, and the motion is declared carried")
