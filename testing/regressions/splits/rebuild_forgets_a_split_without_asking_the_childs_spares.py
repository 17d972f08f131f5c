"""`recover rebuild-configuration` forgets a split without any risk being accepted, although the child's disks and the archive know of it.

Steps: the machines of the shard and of the voters are put back to snapshots from before a split, and the voters begin empty. The spares,
which have the child and its payments on sound disks, are only switched off. The operator gives no `--risk-lost-answers-without`.
Expected (SPLIT-7, and the runbook's "It needs the word of all of them"): the command refuses, and names the spares.
Came: it exits with 0 and leaves no notice. The parent serves the child's accounts without their payments.
Control: the spares run.
"""

import shutil

from lib import key
from small_ledger import CALM, CONTROL, Ledger, give_up, need, verdict

c = Ledger(archive=True, spares=3, **CALM).books()
for account in range(1, 13):
    c.open(account, 10_000)
c.whole()
for name in c.nodes:
    c.kill(name)
for name in c.nodes:
    shutil.copytree(f"{c.dir}/{name}", f"{c.dir}/{name}.snapshot")
    c.start(name)
c.whole().run("shard", "split", "--all", check=True)
payments = {account: key() for account in range(1, 13)}
of_child = [account for account, it in payments.items() if c.pay(account, 700, int(it, 16))[1][1] >> 32 & 0xFFFF]
account = (of_child or give_up("the child has no account"))[0]
c.cli("archive", "--until-now", check=True)

for name in c.nodes + c.spares + c.voters:
    c.procs[name].kill()
for name in c.nodes + c.voters:
    c.destroy(name)
for name in c.nodes:
    shutil.move(f"{c.dir}/{name}.snapshot", f"{c.dir}/{name}")
for name in c.nodes + c.voters + (c.spares if CONTROL else []):
    c.start(name)
rebuilt = need(
    "the nodes did not testify",
    lambda: (run := c.run("recover", "rebuild-configuration")) and (run.returncode == 0 or "has seen epoch" in run.stdout) and "reading" not in run.stdout and run,
)
if rebuilt.returncode:
    verdict(CONTROL or "--risk-lost-answers-without " + ",".join(c.spares) in rebuilt.stderr, "the command refused: " + rebuilt.stderr.strip())
c.wait(seconds=10)
balance = c.balance(account, via=c.nodes)
verdict(balance != 10_000, f"the command exited with 0, and the child's account {account} has {balance} after paying 700 of 10000")
