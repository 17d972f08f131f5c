"""PROC-1: `node --name r0` runs all of that set's nodes whose addresses are this machine's.

Replica set 0 has two nodes on this host and two on another. The host has net.ipv4.ip_nonlocal_bind = 1, as those with a floating address do.
That is set in the script's own network namespace. The control leaves it at 0.
"""

import socket
import subprocess
import sys
from pathlib import Path

from lib import Temporary, give_up, is_listening, until
from small_ledger import CONTROL, SMALL, verdict

if subprocess.run(["ip", "route", "show", "default"], capture_output=True, check=True).stdout or len(socket.if_nameindex()) > 1:
    give_up("it needs a network namespace of its own")
subprocess.run(["ip", "address", "add", "10.9.0.1/32", "dev", "lo"], check=True)
c = Temporary(sys.argv[1])
hosts = ",".join(f"10.9.0.{n}" for n in (1, 1, 2, 2, 3, 3, 4, 4))
settings = [f"--set={key}={value}" for key, value in SMALL.items()]
c.cli("init", "--hosts", hosts, "--spares", "10.9.0.5", "--no-archive", "--no-configuration", *settings, check=True)
if not CONTROL:
    Path("/proc/sys/net/ipv4/ip_nonlocal_bind").write_text("1")


def folders():
    return sorted(it.name for it in Path(c.dir).glob("r0s?"))


process = c.launch("r0", ["node", "--cluster", c.file, "--name", "r0"], "r0.log").process
until(lambda: process.poll() is not None or is_listening(7404), 30)
said = Path(c.dir, "r0.log").read_text()
if process.poll() is not None:
    verdict(False, f"the process ended with {process.returncode}: {said.splitlines()[-1]}")
until(lambda: len(folders()) >= 2, 10)
verdict(folders() == ["r0s0", "r0s1"], f"the process runs {folders()}")
