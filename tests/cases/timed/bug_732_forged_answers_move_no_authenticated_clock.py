"""A real chronyd follows a time server with NTS. A forger then takes that server's address, and says that it is an hour later.

No daemon here sets the machine's clock, so this reads the correction that chronyd would make. The control has no NTS:
`preflight` must then fail the time, and the forger must succeed.
"""

import os
import socket
import struct
import subprocess
import time

from rig import CONTROL, TOOLS, promise, until
from rig.cluster import Cluster

SERVER, NTP_EPOCH = "127.0.0.2", 2_208_988_800
os.environ["PATH"] = f"{TOOLS}/chrony/usr/bin:{TOOLS}/chrony/usr/sbin:{os.environ['PATH']}"
subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)


def correction_s():
    return abs(float(subprocess.check_output(["chronyc", "-c", "-n", "tracking"], text=True).split(",")[4]))


with Cluster() as cluster:

    def chronyd(name, *settings):
        (cluster.dir / name).write_text("\n".join([f"pidfile /run/{name}.pid", *settings, ""]))
        return subprocess.Popen(["chronyd", "-x", "-d", "-u", "root", "-f", cluster.dir / name])

    def passes():
        return "ok    time" in cluster.run("preflight", "n0").out

    key, certificate = cluster.dir / "nts.key", cluster.dir / "nts.crt"
    request = f"openssl req -x509 -newkey rsa:2048 -noenc -keyout {key} -out {certificate} -subj /CN=nts -addext subjectAltName=IP:{SERVER}"
    subprocess.run(request.split(), check=True, capture_output=True)
    serving = "local stratum 3", "allow 127.0.0.0/8", f"bindaddress {SERVER}", "cmdport 0", "bindcmdaddress /"
    server = chronyd("server", *serving, f"ntsservercert {certificate}", f"ntsserverkey {key}")
    until("the time server", lambda: socket.socket().connect_ex((SERVER, 4460)) == 0)
    chronyd("client", f"server {SERVER} minpoll -2 maxpoll -2 {'' if CONTROL else 'nts'}", f"ntstrustedcerts {certificate}")
    until("synchronisation", lambda: b",*," in subprocess.run(["chronyc", "-c", "-n", "sources"], capture_output=True).stdout)
    promise(passes() != CONTROL, "preflight misjudges the daemon")

    server.terminate()
    server.wait()
    forger, answers = socket.socket(type=socket.SOCK_DGRAM), 0
    forger.bind((SERVER, 123))
    # A client with NTS stops asking once its cookies are used up.
    forger.settimeout(10)
    while answers < 200 and correction_s() < 1:
        try:
            question, client = forger.recvfrom(2048)
        except TimeoutError:
            break
        later = struct.pack("!Q", int((time.time() + NTP_EPOCH + 3600) * 2**32))
        forger.sendto(struct.pack("!4B2I4s", 0x24, 1, question[2], 0xEC, 0, 0, b"GPS") + later + question[40:48] + 2 * later, client)
        answers += 1
    print(answers, "forged answers; the correction is", correction_s())
    assert answers
    promise((correction_s() > 1) == CONTROL, "forged answers move a clock that has passed the check")
