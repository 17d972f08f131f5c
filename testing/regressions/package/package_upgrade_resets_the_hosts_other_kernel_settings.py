"""PKG-2: installing or upgrading the package starts and stops nothing.

The host's files say net.ipv4.ip_forward = 0, as hardened images do, and a container runtime has since turned it on. The package's postinst then
runs as in an upgrade. All this is in namespaces of the script's own. `systemctl` is a stand-in: for a restart of systemd-sysctl it runs that
unit's real program, confined to this one setting. The control's host has no such file.
"""

import os
import socket
import subprocess
import tempfile
from pathlib import Path

from _mounts import enter_own_mounts, mount
from lib import give_up
from small_ledger import CONTROL, verdict

if len(socket.if_nameindex()) > 1:
    give_up("it needs a network namespace of its own")
program = next(filter(os.path.exists, ["/usr/lib/systemd/systemd-sysctl", "/lib/systemd/systemd-sysctl"]), None) or give_up("no systemd-sysctl")
enter_own_mounts()
mount("-t", "tmpfs", "none", "/run")
mount("--bind", "-o", "ro", "/etc", "/etc")
Path("/run/systemd/system").mkdir(parents=True)
Path("/run/sysctl.d").mkdir()
if not CONTROL:
    Path("/run/sysctl.d/99-hardened.conf").write_text("net.ipv4.ip_forward = 0\n")
forwarding = Path("/proc/sys/net/ipv4/ip_forward")
forwarding.write_text("1")

tools = Path(tempfile.mkdtemp(dir="/run"))
reapply = f'case "$*" in *start*systemd-sysctl*) exec {program} --prefix=/net/ipv4/ip_forward;; esac'
for name, body in {"systemctl": f'echo "$*" >> /run/calls; {reapply}', "deb-systemd-invoke": reapply, "systemd-sysusers": ""}.items():
    (tools / name).write_text(f"#!/bin/sh\n{body}\n")
    (tools / name).chmod(0o755)
subprocess.run(["sh", "deploy/debian/postinst", "configure", "0.5.0"], env={"PATH": f"{tools}:/usr/bin:/bin"}, check=True)
calls, after = Path("/run/calls").read_text().splitlines(), forwarding.read_text().strip()
verdict(after == "1", f"postinst called systemctl with {calls}, and ip_forward went from 1 to {after}")
