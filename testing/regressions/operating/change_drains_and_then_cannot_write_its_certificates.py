"""`move`, `routers remove` and `replica remove` stop a process, and only then find that they cannot write the certificates (CHG-3).

Steps: `certificates/` is mounted read-only, as a container's secret is. (`revoked.pem` mounted by itself does the same.) The operator runs `move r1s0`.
Expected: it is refused before anything is stopped, as for the cluster file since 13143366.
Came: the only spare takes r1s0's place, r1s0 exits with 0, so its unit does not restart it, and the command ends with "Read-only file system".
Nothing is moved, no spare is left, and the error does not say to start r1s0 again.
Cause: `load_alone` (crates/clockwork/src/commands/change/layout.rs:433) tries only the cluster file, while `revoke` and `issue` also write after the drain.
Release 0.3 has the same order.
Control: the cluster file is mounted instead. It needs root, and takes a mount namespace of its own.
"""

import subprocess

from _operating import CONTROL, Ledger, give_up, until, verdict, words

c = Ledger().up(edges=0).whole()
path = c.file if CONTROL else c.dir + "/certificates"
move = [c.bin, "move", "r1s0", "--host", "127.0.0.60", "--seconds", "60", "--cluster", c.file]
script = 'mount --bind -o ro "$0" "$0" && echo mounted && exec "$@"'
run = subprocess.run(["unshare", "--mount", "sh", "-c", script, path, *move], capture_output=True, text=True, check=False)
"mounted" in run.stdout or give_up(words(run))
has_ended = until(lambda: c.procs["r1s0"].poll() is not None, 3)
verdict(run.returncode == 0 or not has_ended, f"exit {run.returncode}; r1s0 has ended: {has_ended}; {words(run)[-250:]}")
