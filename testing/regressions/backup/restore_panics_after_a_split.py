"""`restore --configuration` panics when it is repeated after a shard of the restored cluster has been split.

Steps: restore a backup into a new cluster node by node, split its shard, and run `restore --configuration` again.
Expected (BACK-8, STAT-3): it says that the cluster is not new, and exits 1, as release 0.3 does.
Came: "index out of bounds".
Control: no split.
"""

from _operating import CONTROL, Ledger, need, opening, verdict

old = Ledger().up(edges=0)
old.ask(*opening(1, 1000))
backup = old.dir + "/saved"
old.cli("backup", "--to", backup, check=True)
old.kill_all()
c = Ledger(port=7200, init=False, spares=3)
for name in c.voters:
    c.start(name)
c.cli("restore", "--from", backup, "--name", "r0s0,r1s0", check=True)
need("the configuration", lambda: c.cli("restore", "--from", backup, "--configuration").returncode == 0)
for name in c.nodes + c.spares:
    c.start(name)
c.whole()
if not CONTROL:
    c.run("shard", "split", "--all", check=True)
again = c.run("restore", "--from", backup, "--configuration")
verdict(again.returncode in (0, 1) and "panic" not in again.stderr, f"the repeat exits {again.returncode}")
