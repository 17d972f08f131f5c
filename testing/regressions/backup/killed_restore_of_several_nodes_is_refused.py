"""`restore --name` with two nodes is killed once it has filled the first one's folder, and is run again.

The kill is staged by restoring only the first node, which leaves the same files.
Expected: the same command fills the other folder, and the cluster has the backup's balances.
Came: it is refused, as the first folder "already holds a shard", and advises a new cluster.
"""

from _operating import Ledger, need, opening, verdict, words

ACCOUNTS = range(1, 9)

old = Ledger(shards=2).up(0)
old.settle([opening(account, 1000) for account in ACCOUNTS])
saved = old.dir + "/saved"
old.cli("backup", "--to", saved, check=True)
old.kill_all()

new = Ledger(port=7200, shards=2, init=False)
new.cli("restore", "--from", saved, "--name", "r0s0", check=True)
again = new.run("restore", "--from", saved, "--name", "r0s0,r0s1")
if again.returncode:
    verdict(False, "the repeated restore said: " + words(again))
for name in new.voters:
    new.start(name)
need("the configuration", lambda: new.run("restore", "--from", saved, "--configuration", "--without-archive").returncode == 0)
for name in new.nodes + new.spares:
    new.start(name)
answers = new.whole().settle([(3, 0, account) for account in ACCOUNTS])
verdict(all(it[0] == 1 and it[2] == 1000 for it in answers), f"reads of the accounts said {answers}")
