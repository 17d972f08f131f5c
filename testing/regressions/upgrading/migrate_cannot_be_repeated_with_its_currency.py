"""`migrate --currency 978` that is interrupted at its last step cannot be repeated, and says that no account got the currency.

Steps: strace kills `migrate --currency 978` as it renames the new cluster file into place. The same command is run again.
Expected (MIG-3): it finishes, as in release 0.3.
Came: exit code 1 at every try, and the cluster file stays unconverted until the option is left out.
Control: both runs are without the option.
"""

import os
import shutil
import subprocess

from _operating import CONTROL, Ledger, opening, verdict, words
from lib import give_up
from stored import stored

c, _ = stored("0.1", lambda old: old.up(edges=0).ask(*opening(1, 1000)), Ledger, voters=1, spares=0)
line, calls = ["migrate", "--cluster", c.file, *([] if CONTROL else ["--currency", "978"])], "rename,renameat,renameat2"
# A run on a copy counts the renames of the main thread. The last is the cluster file's.
copy = shutil.copytree(c.dir, c.dir + "-copy")
trace = subprocess.run(["strace", "-e", "trace=" + calls, c.bin, "migrate", "--cluster", copy + "/cluster.toml"], capture_output=True, text=True, check=False)
shutil.rmtree(copy)
renames = [it for it in trace.stderr.splitlines() if it.startswith("rename")]
if not renames or "cluster.toml" not in renames[-1] or c.dir + "/" in trace.stderr:
    give_up("the last rename is not that of the copy's cluster file: " + trace.stderr[-400:])
kill = ["strace", "-o", os.devnull, "-e", f"inject={calls}:signal=KILL:when={len(renames)}"]
if subprocess.run([*kill, c.bin, *line], capture_output=True, check=False).returncode == 0:
    give_up("the first run was not interrupted")
again = c.cli(*line)
verdict(again.returncode == 0, f"the repeat exits {again.returncode}: {words(again)}")
