"""A voter was first started by hand as root, and runs as its own user since, with its folder handed over as `StateDirectory=` does (FAULT-3, Rule V9).

Root's files in /dev/shm keep the names of its receipts. Another machine dies, the shard goes on, and this voter's process restarts. The shard must serve.
In the control, the first start was as that user too. It needs root, and mounts a tmpfs in a namespace of its own.
"""

import os
import shutil
import subprocess
import sys
import time

from lib import give_up, log_to
from machines import CONTROL, World, until, verdict

if "--inside" not in sys.argv:
    mount = 'mount -t tmpfs -o size=8m tmpfs /dev/shm || exit 2; exec "$@"'
    os.execvp("unshare", ["unshare", "--mount", "sh", "-c", mount, "sh", sys.executable, *sys.argv, "--inside"])
USER, VOTER = 65534, "arbiter2"


class Hosts(World):
    is_installed = CONTROL

    def start(s, n, m=None):
        if n != VOTER or not s.is_installed:
            return super().start(n, m)
        os.chmod(s.dir, 0o755)
        program = s.dir + "/program"
        os.path.exists(program) or shutil.copy(s.bin, program)
        subprocess.run(["chown", "-R", str(USER), s.dir + "/m3"], check=True)
        command = [program, "arbiter", "--name", n, "--cluster", s.dir + "/m3/cluster.toml"]
        s.procs[n, 3] = subprocess.Popen(command, stderr=log_to(f"{s.dir}/{n}@3.log"), stdout=subprocess.DEVNULL, user=USER, cwd=s.dir)


w = Hosts([1, 2], [3], voters=[1, 2, 3], crash_after=400).up()
w.open(7, 1000)
w.kill(VOTER)
w.is_installed = True
w.start(VOTER)
time.sleep(4)
until(lambda: w.cli("wait", "--seconds", 5).returncode == 0, 30) or give_up("the voter did not come back: " + w.log(VOTER))
w.off(2)
w.pay(7, 1, seconds=15) or give_up("no failover")
w.kill(VOTER)
w.start(VOTER)
time.sleep(7)
answer = w.pay(7, 1, seconds=10)
verdict(not answer, f"a payment got {answer[0] if answer else 'no decision in 10 s'}")
