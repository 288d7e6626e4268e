"""A register's first vote is strict. One server of three declines it and its register, and later relents. In the control it approves."""
from rig import CONTROL, promise, within
from rig.life import Life

with Life(3, 2, 1) as c:
    c.new("vote", members=3, more='approve_by = "in 0s"\nstrict_secrecy = true')
    round = c.propose("vote")
    register = c.register("vote")
    c.await_proposal("n0", round)
    if CONTROL:
        c.approve(round, ["n0"])
    else:
        print(c.decline("n0", round))
        print(c.run("retire", "n0", "--round", register, "--remove", say="yes\n"))
    c.stop("n0")
    c.approve(round, list(c.running))
    links = c.invite("vote")
    said = [c.vote("vote", link, "--patience", 15) for link in links.values()]
    print([it.code for it in said], c.times("vote"))
    c.skip_to(c.times("vote")["latest_cutoff_ms"] + 120_000)
    c.await_standing(register, round, "sealed", "aborted")
    within(30, lambda: c.status("n1", "vote").get("phase") in ("decrypting", "aborted"))
    c.start("n0")
    told = within(20, lambda: f"parmix approve --round {register[:12]}" in c.run("status", cwd="vote").out or CONTROL)
    promise(told, "status does not name the remedy")
    print("approve:", c.run("approve", "n0", "--round", round, say="yes\n").__str__()[-500:])

    def ended():
        return c.status("n1", "vote").get("phase") in ("published", "aborted")
    if not within(25 if CONTROL else 5, ended):
        print("approve the register:", c.run("approve", "n0", "--round", register, say="yes\nyes\n").__str__()[-500:])
    if not within(30, ended):
        print(c.run("status", cwd="vote"))
        for name in c.server_names:
            print("abort:", c.attempt(20, "abort", name, "--round", round, "--reason", "It does not end.", say="yes\n"))
    print(c.status("n1", "vote").get("phase"))
    promise(within(5, ended), "every node is up and willing, and a vote with receipts is neither counted nor can be aborted")
