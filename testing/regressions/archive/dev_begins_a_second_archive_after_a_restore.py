"""The lines that open backup.md leave the restored cluster with a new, empty archive, and `exceptions` says "0 open" (CLEAR-7, ARCH-12).

Steps: a cluster has one open exception. Take a backup, and run `restore --dir D --archive OLD` and `dev --dir D`, as backup.md and `restore --help` say.
Expected: the cluster goes on with the archive that it was given, or its archiver refuses the empty place, as the changelog says of a restored cluster.
Came: `dev` begins D/archive past the gap, without a word. `exceptions` exits 0 with none open, and the old archive refuses its readers.
Control: the runbook's `--set archive=OLD`, with which `exceptions` fails until an archiver has run with `--after-restore`.
"""

import json
import signal
import subprocess
from pathlib import Path

from _operating import CONTROL, SMALL, Ledger, need, until, verdict
from lib import key

c = Ledger()
archive, backup, folder, path = c.dir + "/archive", c.dir + "/saved", c.dir + "/D", Path(c.dir, "day.csv")
Path(c.file).write_text('archive = "archive"\narchiver = "settlement"\n' + c.text)
c.up(edges=0).start("archive")
need("the archive", lambda: c.cli("exceptions").returncode == 0)
path.write_text(f"account,life_cycle,amount,currency,step,reference\n1,{key()},700,978,P01,74\n")
c.run("clear", path)
need("the exception", lambda: json.loads(c.cli("exceptions", "--json", check=True).stdout)["exceptions"])
c.cli("backup", "--to", backup, check=True)
c.cli("archive", "--until-now", check=True)
c.kill_all()
given = ["--set=archiver=settlement", f"--set=archive={archive}"] if CONTROL else ["--archive", archive]
c.run("restore", "--from", backup, "--dir", folder, *given, *(f"--set={name}={size}" for name, size in SMALL.items()), check=True)
c.file = folder + "/cluster.toml"
dev = subprocess.Popen([c.bin, "dev", "--dir", folder, "--crash-after", "400"], stdout=subprocess.DEVNULL)
try:
    c.whole()
    is_read = until(lambda: c.cli("exceptions").returncode == 0, 15)
    is_hidden = is_read and not json.loads(c.run("exceptions", "--json", check=True).stdout)["exceptions"]
finally:
    dev.send_signal(signal.SIGINT)
    dev.wait()
verdict(not is_hidden, f"`exceptions` exits 0 without the open exception: {is_hidden}")
