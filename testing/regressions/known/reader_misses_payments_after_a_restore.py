"""A feed reader that is moved to a restored cluster as the runbook says silently misses payments that the ledger has (FEED-6, FEED-3).

Steps: a reader has read an account's opening, and is a little behind. 300 are paid, a backup is taken, and the cluster is lost. It is restored,
and 50 are paid. The reader's bookmark is refused, so it is started `--from oldest`, as step 7 of "Restoring a backup" says.

Expected: it gets the payment of 300, or an error or a warning that names what lies between its bookmark and the new feed.
Came: `--from oldest` exits 0 without a word. Only `--from start` warns. The account's records sum to 950, and its balance is 650.
--control: the reader had caught up before the backup.
"""

import json
import re

from _common import *
from lib import give_up

old = Ledger(**CALM).up(0)
old.open(7, 1000)
have = old.feed()
if old.pay(7, 300)[0] != "ok":
    give_up("no payment")
if CONTROL:
    have = old.feed()
old.cli("backup", "--to", old.dir + "/backup", check=True)
for n in old.procs:
    old.kill(n)
c = Ledger(7200, init=False, **CALM)
restore = ["restore", "--from", old.dir + "/backup"]
for n in c.nodes:
    c.cli(*restore, "--name", n, check=True)
for n in c.voters:
    c.start(n)
need("no configuration", lambda: c.cli(*restore, "--configuration").returncode == 0)
for n in c.nodes + c.spares:
    c.start(n)
c.whole()
c.pay(7, 50)
read = c.run("feed", "--after", have[-1]["bookmark"], "--until-now")
if read.returncode:
    c.run("feed", "--from", "start", "--until-now")
    read = c.run("feed", "--from", "oldest", "--until-now")
have += [json.loads(line) for line in read.stdout.splitlines()]
total, balance = sum(int(it["available_change"]) for it in have), c.balance(7)
verdict(
    total == balance or bool(read.returncode or re.search("restore|backup|gap", read.stderr)),
    f"the reader's records sum to {total}, and the balance is {balance}; it exited {read.returncode}, and said {read.stderr.strip()!r}",
)
