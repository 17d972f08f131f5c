"""A row is posted once although a loss takes its resolution, and a person then chooses otherwise (CLEAR-1, CLEAR-9).

Steps: two shards. 12 rows are `id_conflict` exceptions. r0s0 dies, and each is resolved with `--purchase HOLD --step P01`. Then shard 0's other replica
and its witness are destroyed, and `accept-loss` goes on from r0s0. The file is run again, and each open exception is resolved with `--new`,
or else as the list says. With --without-archive, `accept-loss` does not tell the archive, whose archiver is down at first.

Expected: each account has paid its two rows once.
Came: just that. This script shows no bug, and exits 0.
--control: nothing is lost.
"""

import re
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _common import *
from lib import give_up, key

ROWS = range(1, 13)
c = Ledger(archive=True, shards=2, replace_after_millis=600_000, **CALM).books()
for account in ROWS:
    c.open_in_euros(account)
ids = {account: key() for account in ROWS}


def file(amount):
    return "account,life_cycle,amount,currency,step,reference\n" + "".join(f"{n},{ids[n]},{amount},978,P01,74{amount}\n" for n in ROWS)


def resolve_all(choice):
    with ThreadPoolExecutor(12) as pool:
        runs = list(pool.map(lambda it: c.cli("resolve", it["key"], *choice(it)), c.exceptions()))
    say("resolve ->", [it.returncode for it in runs], {re.sub("[0-9a-f]{16,}", "X", words(it))[:140] for it in runs if it.returncode})


if c.clear(file(1))[0] or c.clear(file(10))[1] != ["id_conflict"] * len(ROWS):
    give_up("no exceptions")
c.kill("r0s0")
need("no failover", lambda: c.shard().get("witnesses"))
other = key()
for account in ROWS:
    c.ok("POST", f"{account}/holds", {"amount": "10"}, other)
resolve_all(lambda it: ["--purchase", other, "--step", "P01"])
if [c.paid(n) for n in ROWS] != [11] * len(ROWS):
    give_up("the first resolutions")
if not CONTROL:
    untold = ["--without-archive"] * ("--without-archive" in sys.argv)
    if untold:
        c.kill("archive")
    c.procs["spare0"].kill()
    c.destroy("r1s0")
    c.destroy("spare0")
    c.start("r0s0")
    c.start("spare0")
    time.sleep(3)
    need("no accept-loss", lambda: c.cli("recover", "accept-loss", "--shard", 0, "--lose-acknowledged-answers", *untold).returncode == 0)
    say("after the loss:", [c.paid(n) for n in ROWS])
    if untold:
        threading.Timer(3, c.start, ["archive"]).start()
for _ in range(2):
    c.clear(file(10))
resolve_all(lambda it: ["--new"])
resolve_all(lambda it: (it.get("unfinished") or "--new").split())
code, paid = c.clear(file(10))[0], [c.paid(n) for n in ROWS]
verdict(paid == [11] * len(ROWS), f"each account owes 11, and they have paid {paid}; clear exited {code}")
