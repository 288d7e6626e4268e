"""A later release has run on a node's folder, and has proposed a vote from an organiser's. This one is then used on both."""

from rig import promise
from rig.life import Life

with Life() as cluster:
    round, _ = cluster.open_round("vote")
    cluster.stop("n0")
    node = cluster.dir / "n0"
    version = int((node / "format").read_text())
    (node / "format").write_text(f"{version + 1}\n")

    def files():
        return {path: path.read_bytes() for path in node.rglob("*") if path.is_file()}

    before = files()
    commands = [["serve"], ["rounds"], ["preflight"], ["backup"], ["retire", "--round", round, "--unfinished", "--remove"]]
    for said in [cluster.attempt(30, name, "n0", *more) for name, *more in commands] + [cluster.restore("n0", round)]:
        promise(said.code == 1 and "a newer parmix" in said.err, f"a newer node's folder is not refused: {said}")
    promise(files() == before, "the newer folder was changed")

    register = cluster.dir / "vote/register.json"
    register.write_text(register.read_text().replace(f'"version": {version},', f'"version": {version + 1},\n  "unheard_of": 1,', 1))
    for command in ["issuer", "revoke", "3"], ["propose"]:
        said = cluster.run(*command, cwd="vote")
        promise(said.code == 1 and "a newer parmix" in said.err, f"a newer register is not refused: {said}")
