"""No row of a clearing file may be posted twice or left out, whatever the clocks did when a backup was taken.

One of two shards has its slot clock ahead while `clockwork clear` runs and a backup is taken. The backup ends at one slot, which the two
shards reach at different moments. The cluster is restored, its archive follows, and the whole file is cleared again.
"""

import subprocess
import time
from pathlib import Path

from _operating import Ledger, need, verdict
from lib import give_up, key

ACCOUNTS, EACH, START = range(1, 17), 1_000, 1_000_000
SIZES = {"shards": 2, "id_memory": "64MiB"}


def taken(cluster):
    """How many rows each account has had. A row takes one minor unit."""
    return [START - answer[2] for answer in cluster.settle([(3, 0, account) for account in ACCOUNTS])]


old = Ledger(**SIZES).up(edges=0).whole()
file, archive, backup = (f"{old.dir}/{name}" for name in ("monday.csv", "changes", "backup"))
old.start("archive", "--to", archive)
for account in ACCOUNTS:
    old.cli("open", "--account", account, "--balance", START, "--currency", 978, check=True)
old.cli("archive", "--to", archive, "--until-now", check=True)
rows = (f"{account},1,978,{key()},P01,sale {account}-{n}\n" for n in range(EACH) for account in ACCOUNTS)
Path(file).write_text("account,amount,currency,life_cycle,step,reference\n" + "".join(rows))
old.cli("fault", "clock", "s1", "--skew-micros", 600_000, check=True)
time.sleep(2)

clear = old.procs["clear"] = subprocess.Popen([old.bin, "clear", file, "--cluster", old.file, "--archive", archive, "--rate", "1500"])
need("the first rows", lambda: min(taken(old)) > EACH // 10)
old.run("backup", "--to", backup, check=True)
if clear.wait(80) or set(taken(old)) != {EACH}:
    give_up("the first run did not post the file")
old.kill_all()

new = Ledger(port=7100, init=False, **SIZES)
new.run("restore", "--from", backup, "--name", ",".join(new.nodes), check=True)
for name in new.voters + new.nodes + new.spares:
    new.start(name)
need("the configuration", lambda: new.cli("restore", "--from", backup, "--configuration").returncode == 0)
restored = taken(new.whole())
if not 0 < min(restored) < max(restored) - 10 < EACH - 10:
    give_up(f"the shards did not stop at different rows: {restored}")
new.run("archive", "--to", archive, "--after-restore", "--backup", backup, "--until-now", check=True)
new.start("archive", "--to", archive)
again = new.run("clear", file, "--archive", archive)
counts = set(taken(new))
verdict(again.returncode == 0 and counts == {EACH}, f"of {EACH} rows for each account, the backup had {sorted(set(restored))}, and the second run left {counts}")
