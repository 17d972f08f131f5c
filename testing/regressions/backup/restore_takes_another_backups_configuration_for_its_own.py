"""`restore --configuration` takes another backup's configurations for its own, if the backups are of a restored cluster (BACK-8).

Steps: a cluster that was itself restored is backed up twice, with a payment between. A new cluster's folders are filled from the later backup.
By mistake its voters get the earlier one, and the operator runs `restore --configuration` again with the later one.
Expected: the refusal "was not restored from this backup; start again".
Came: exit code 0 and "Created the configuration", but the voters keep the earlier backup's, and the shard never serves.
--control: the backups are of a cluster that was never restored.
"""

from _operating import CONTROL, Ledger, opening, verdict
from lib import new_id


def prepared(backup, port):
    new = Ledger(port=port, init=False)
    new.cli("restore", "--from", backup, "--name", ",".join(new.nodes), check=True)
    for name in new.voters:
        new.start(name)
    return new


def backed_up(cluster, name):
    cluster.cli("backup", "--to", f"{cluster.dir}/{name}", check=True)
    return f"{cluster.dir}/{name}"


c = Ledger().up(0)
c.ask(*opening(1, 1000))
if not CONTROL:
    first = backed_up(c, "first")
    c.kill_all()
    c = prepared(first, 7200)
    c.cli("restore", "--from", first, "--configuration", check=True)
    for name in c.nodes + c.spares:
        c.start(name)
earlier = backed_up(c, "earlier")
c.ask(1, new_id(), 1, 300)
later = backed_up(c, "later")
c.kill_all()
c = prepared(later, 7400)
c.cli("restore", "--from", earlier, "--configuration", check=True)
if c.run("restore", "--from", later, "--configuration").returncode:
    verdict(True, "the second backup is refused")
for name in c.nodes + c.spares:
    c.start(name)
serves = c.wait(seconds=10)
c.run("status")
c.run("inspect", c.dir + "/r0s0")
verdict(
    serves and c.ask(3, 0, 1)[2] == 700,
    f"`restore --configuration` exits with 0 for both backups, and the shard {'serves' if serves else 'never serves'}",
)
