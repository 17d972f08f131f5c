"""What a command has changed must reach the processes that read the same files (SEC-4, CHG-6, FAULT-6).

Steps: the processes run as a user of their own, as under the systemd units. Root, whose umask is 077, runs `certificate revoke gateway`
and `spares add` on their files. With any umask it runs `certificate renew r1s0`. Then r1s0 crashes, and is started again.
Expected: the gateway is shut out within seconds, and r1s0 comes back.
Came: all three exit 0, and leave files that only root can read. The revoked gateway goes on paying, and r1s0 cannot start.
The control runs the commands as the processes' user. It needs root.
"""

import os
import subprocess
import time

from _common import *
from lib import log_to

USER = 65534
os.getuid() == 0 or give_up("it needs root")
c = Cluster(BINARY, 7400, spares=1, **SMALL)
program = shutil.copy(c.bin, c.dir + "/program")
subprocess.run(["chown", "-R", f"{USER}:{USER}", c.dir], check=True)


def start(name):
    role = "spare" if name in c.spares else "node"
    arguments = ["arbiter"] if name == "arbiter" else [role, "--name", name]
    c.procs[name] = subprocess.Popen(
        [program, *arguments, "--cluster", c.file], stderr=log_to(f"{c.dir}/{name}.log"), user=USER, group=USER, extra_groups=[], cwd=c.dir
    )


def run(umask, *arguments):
    subprocess.run(
        [program, *arguments, "--cluster", c.file], check=True, stdout=subprocess.DEVNULL, umask=umask, user=USER if CONTROL else None, cwd=c.dir
    )


def gateway_pays():
    try:
        return Wire(c, "r0s0").one(1, new_id(), 1001, 10)[0] == 1
    except (OSError, EOFError):
        return False


try:
    for name in c.voters + c.nodes + c.spares:
        start(name)
except PermissionError:
    give_up("another user cannot run programs in the temporary folder")
c.wait() or give_up("the cluster did not start")
c.cli("open", "--account", 1001, "--balance", 5000, check=True)
gateway_pays() or give_up("the gateway cannot pay")
run(0o077, "certificate", "revoke", "gateway")
time.sleep(4)
pays = gateway_pays()
run(0o022, "certificate", "renew", "r1s0")
run(0o077, "spares", "add", "--hosts", "127.0.0.101")
c.kill("r1s0")
start("r1s0")
is_back = c.wait(["r1s0"], 10)
verdict(
    is_back and not pays,
    f"the revoked gateway {'pays' if pays else 'is shut out'}; r1s0 {'is back' if is_back else 'says ' + c.log('r1s0').splitlines()[-1]}",
)
