"""PKG-4, BACK-8: step 3 of a restore in backup.md runs `restore --name NAME` as the user clockwork, on a host that has the package.

The package is installed under a folder that stands for a blank host. The control first makes /var/lib/clockwork there for that user, which no
step of the manual does.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from _host import as_user, install_package, open_to
from lib import Temporary
from small_ledger import CALM, CONTROL, SMALL, Ledger, verdict, words

old = Ledger(**CALM).up(0).whole()
old.open(1, 1000)
new = Temporary(sys.argv[1])
root, backup = new.dir + "/host", new.dir + "/backup"
old.cli("backup", "--to", backup, check=True)
old.kill_all()

Path(root, "var/lib").mkdir(parents=True)
install_package(new.bin, root)
if shutil.which("systemd-tmpfiles"):
    subprocess.run(["systemd-tmpfiles", f"--root={root}", "--create"], check=False)
user = next(int(line.split(":")[2]) for line in Path(root, "etc/passwd").read_text().splitlines() if line.startswith("clockwork:"))
data = Path(root, "var/lib/clockwork")
settings = [f"--set={key}={value}" for key, value in SMALL.items()]
hosts = ["--hosts", "127.0.0.10,127.0.0.11", "--spares", "127.0.0.100"]
new.cli("init", "--no-configuration", *hosts, "--no-archive", "--data-dir", data, *settings, check=True)
open_to(user, new)
subprocess.run(["chown", "-R", str(user), backup], check=True)
if CONTROL:
    data.mkdir()
    os.chown(data, user, user)

command = [*as_user(user), root + "/usr/bin/clockwork", "restore", "--cluster", new.file, "--from", backup, "--name", "r0s0"]
run = subprocess.run(command, capture_output=True, text=True, check=False, cwd="/")
verdict(run.returncode == 0, f"`restore` ended with {run.returncode}: {words(run).replace(root, '').replace(new.dir, '.')[-200:]}")
