"""UP-3, PKG-2: `upgrade --check` succeeds only if every process runs this release.

The previous release runs from /usr/local/bin, as in the units of deploy/. The package is installed, and the operator runs `restart` and `upgrade --check` with
Debian's PATH. It holds if the installation names the old program, or if the check fails, or if the cluster has the new release. The control
also installs the program in /usr/local/bin.
"""

import shutil
import subprocess
import sys
from pathlib import Path

from _host import install_package, version_of
from lib import Temporary, give_up
from small_ledger import CALM, CONTROL, Ledger, verdict, words
from stored import previous_program

host = Temporary(sys.argv[1])
if version_of(host.bin) == version_of(previous_program()):
    give_up("this program has the previous release's number")
root = host.dir + "/host"
local = Path(root, "usr/local/bin/clockwork")
local.parent.mkdir(parents=True)
sys.argv[1] = shutil.copy(previous_program(), local)
c = Ledger(**CALM).up(0).whole()

said = install_package(host.bin, root)
if CONTROL:
    subprocess.run(["install", host.bin, local], check=True)
c.bin = shutil.which("clockwork", path=f"{root}/usr/local/bin:{root}/usr/bin")
restarted, checked = c.cli("restart"), c.cli("upgrade", "--check")
is_deceived = "usr/local/bin" not in said and restarted.returncode == checked.returncode == 0 and version_of(previous_program()) in checked.stdout
verdict(not is_deceived, f"`restart` ended with {restarted.returncode}, and `upgrade --check` with {checked.returncode}: {words(checked)[-110:]}")
