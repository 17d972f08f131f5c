"""`voter replace` stops the voter, and only then finds that it may not replace the cluster file (VOTE-8, CHG-6).

Steps: the cluster file belongs to root and to the operators' group, with mode 660, in a folder that this group may write. An operator runs `voter replace`.
Expected: it succeeds, as in 0.3, or refuses and changes nothing.
Came: "Stopped arbiter1", and then "it would lose its owner or its group; run this as root". The voter has exited with 0, so its unit does not start it again.
Cause: `durable::replace` now refuses such a file, and `replace`, in crates/clockwork/src/commands/change/voters.rs, writes last. So does `remove`.
--control: the file belongs to the operator.
"""

import os
import shutil
import subprocess
from pathlib import Path

from _operating import CONTROL, Ledger, until, verdict, words
from lib import give_up

USER = 65_534
if os.geteuid():
    give_up("only root can act as two users")
c = Ledger().up(0).whole()
program = shutil.copy(c.bin, c.dir + "/clockwork")
for path in (c.dir, c.dir + "/certificates", *Path(c.dir, "certificates").rglob("*")):
    os.chown(path, USER, USER)
os.chown(c.file, USER if CONTROL else 0, USER)
os.chmod(c.file, 0o660)
command = [program, "voter", "replace", "arbiter1", "--host", "127.0.0.50", "--cluster", c.file]
run = subprocess.run(command, user=USER, group=USER, extra_groups=[], capture_output=True, text=True, timeout=60, check=False)
print(words(run))
has_ended = until(lambda: c.procs["arbiter1"].poll() is not None, 3)
verdict(run.returncode == 0 or not has_ended, f"the command exits with {run.returncode}, and the voter {'has ended' if has_ended else 'runs'}")
