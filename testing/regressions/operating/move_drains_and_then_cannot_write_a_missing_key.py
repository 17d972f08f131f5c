"""`move` stops a node, revokes its certificate and writes the cluster file, and only then finds that it cannot write the node's new key (CHG-3). 0.3 has it too.

Steps: the node's key was taken to its host, and is no longer on the operator's machine. `certificates/holders/` is mounted read-only. The operator runs `move r1s0`.
Expected: it is refused before anything is stopped, as it is since 3e28aee3 if the old key is still there.
Came: the only spare takes r1s0's place, r1s0 exits and is revoked, and the command ends with "Read-only file system".
Cause: `expect_writable_certificates` (crates/clockwork/src/commands/change/layout.rs:485) leaves out each file that does not exist, and does not try its folder instead.
Control: the old key is still there. It needs root, and takes a mount namespace of its own.
"""

import os
import subprocess

from _operating import CONTROL, Ledger, give_up, until, verdict, words

c = Ledger().up(edges=0).whole()
holders = c.dir + "/certificates/holders"
move = [c.bin, "move", "r1s0", "--host", "127.0.0.60", "--seconds", "60", "--cluster", c.file]
os.mkdir(own := c.dir + "/operators_holders")
[os.link(f"{holders}/{it}", f"{own}/{it}") for it in os.listdir(holders) if CONTROL or it != "r1s0.pem"]
script = 'mount --bind -o ro "$0" "$1" && shift && echo mounted && exec "$@"'
run = subprocess.run(["unshare", "--mount", "sh", "-c", script, own, holders, *move], capture_output=True, text=True, check=False)
"mounted" in run.stdout or give_up(words(run))
has_ended = until(lambda: c.procs["r1s0"].poll() is not None, 3)
verdict(run.returncode == 0 or not has_ended, f"exit {run.returncode}; r1s0 has ended: {has_ended}; {words(run)[-350:]}")
