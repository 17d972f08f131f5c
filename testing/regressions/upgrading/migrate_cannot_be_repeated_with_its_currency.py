"""`migrate --currency 978` that is interrupted at its last step cannot be repeated, and says that no account got the currency.

Steps: strace kills `migrate --currency 978` as it renames the new cluster file into place. The same command is run again.
Expected (MIG-3): it finishes, as in release 0.3.
Came: exit code 1 at every try, and the cluster file stays unconverted until the option is left out.
Control: both runs are without the option.
"""

import os
import shutil
import subprocess
import sys

from _operating import CONTROL, SMALL, verdict, words
from lib import Cluster, give_up

old = os.environ.get("CLOCKWORK_C86CC828")
if not old or not shutil.which("strace"):
    give_up("it needs CLOCKWORK_C86CC828 and strace")
sizes = {name: SMALL[name] for name in ("log_bytes", "id_memory", "account_memory", "feed_bytes")}
c = Cluster(old, 7000, crash_after=400, **sizes).up(edges=0)
c.cli("open", "--account", 1, "--balance", 1000, check=True)
for name in c.procs:
    c.kill(name)
c.bin = os.path.abspath(sys.argv[1])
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
