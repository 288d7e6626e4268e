"""mail.toml has the port that the provider names, 465, and no `security`. The server there speaks TLS from the first byte.
The control sets security = "tls"."""

from rig import CONTROL, promise
from rig.console import members
from rig.operator import AT_ONCE, Bodies
from rig.smtp import MAIL_PORT, Smtp
from rig.stores import attempt, tls_front

ENOUGH_S = 90

with Bodies() as cluster:
    cluster.open_round("a", members=members(4), more=AT_ONCE)
    server, certificate = Smtp(), tls_front(cluster.dir, 465, MAIL_PORT)
    settings = f'server = "localhost"\nport = 465\nfrom = "Officer <vote@union.test>"\ncertificates = "{certificate}"\n'
    (cluster.dir / "a/mail.toml").write_text(settings + ('security = "tls"\n' if CONTROL else ""))
    said = attempt(cluster, ENOUGH_S, "mail", "--sample", "officer@union.test", cwd="a")
    print(said)
    promise(server.mails or "security" in said.text, f"in {ENOUGH_S} s no mail has gone, and nothing names `security`: {said}")
