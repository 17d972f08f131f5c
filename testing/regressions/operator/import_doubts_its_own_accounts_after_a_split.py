"""An import that is run again after a split calls its own accounts "in doubt", and fails (IMP-2).

Steps: import a short file to the end, so that the bookmark is whole. Pay from each account, and let other payments go on until the
openings are forgotten. Split the shard. Run the same import again. The file's accounts all move to the child: with many shards and a
short file, it is enough that any one shard keeps none of them, or is heard only in a later batch.
Expected: every row is "done before", and the exit code is 0. No shard has lost anything, or has had 16 epochs.
Came: every row is in doubt, "nothing was opened; correct those lines", exit code 1.
The control does not split.
"""

import time

from _common import *
from lib import OUT, give_up, new_id

OPTIONS = {"voters": 1, "spares": 3, "crash_after": 400, "id_memory": "1MiB", "retry_window_millis": 2000}


def split(c):
    c.cli("wait", "--seconds", 30, check=True)
    c.cli("shard", "split", "--shard", 0, "--seconds", 60, check=True)


# A restored copy has the same hash key, so splitting it shows which accounts a split moves.
c = Small(NEW, 7000, **OPTIONS).up(0)
c.cli("backup", "--to", c.dir + "/backup", check=True)
copy = Small(NEW, 7200, init=False, **OPTIONS)
copy.cli("restore", "--from", c.dir + "/backup", "--name", ",".join(copy.nodes), check=True)
copy.start("arbiter")
time.sleep(1)
copy.cli("restore", "--from", c.dir + "/backup", "--configuration", check=True)
for name in copy.nodes + copy.spares:
    copy.start(name)
split(copy)
moving = [n for n, answer in enumerate(copy.settle([(3, 0, n) for n in range(40)])) if answer[1][1] >> 32 == 1][:3]
copy.close()

file = c.dir + "/accounts.csv"
with open(file, "w") as out:
    out.write("number,balance,limit\n" + "".join(f"{n},1000,0\n" for n in moving))
c.cli("import", file, check=True)
first = new_id()
c.settle([(1, first, n, 10) for n in moving])


def is_forgotten():
    c.settle([(1, new_id(), 1000 + n, 1) for n in range(1000)])
    return OUT[c.ask(1, first, moving[0], 10)[0]] == "too_old"


if not until(is_forgotten, 60):
    give_up("the openings were not forgotten")
if not CONTROL:
    split(c)
r = c.cli("import", file, "--json")
print(r.stderr.strip())
verdict(r.returncode != 0, f"the second run ended with {r.returncode}: {r.stdout.strip().splitlines()[-1]}")
