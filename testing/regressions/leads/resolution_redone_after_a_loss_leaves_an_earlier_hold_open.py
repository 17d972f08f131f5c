"""After a loss, `resolve --new` posts a row from before the migration in another way than at first. Its hold stays open, and a capture pays it again.

Steps: 24 accounts on two shards have holds of 1,000 under c86cc828. The cluster is migrated, and a minute passes. r0s0 dies. The holds' final rows of 700 are the exception
`before_upgrade`, and each is resolved with `--new`. Shard 0's other replica and its witness are destroyed, and `accept-loss` goes on from r0s0. As clearing.md says,
the file is run again, and then each `resolve` that `exceptions` lists. A gateway then captures 700 of each hold.
Expected (MIG-5, ISO-12, CLEAR-9; clearing.md: "After either `--earlier` or `--new`, a hold that the row names by its ID takes no more captures"): each has paid 700, and nothing is held.
Came: some accounts have 700 posted beside the whole hold, and then pay 1,400. `clear` exits 0, and no exception is open.
--control: nothing is lost.
"""

import struct
import time
from concurrent.futures import ThreadPoolExecutor

from _common import *
from lib import give_up, key, new_id
from stored import migrate, stored

ROWS = range(1, 25)


def recipe(old):
    old.up(0).start("archive", "--to", old.dir + "/archive")
    holds = {account: new_id() for account in ROWS}
    for account, hold in holds.items():
        old.cli("open", "--account", account, "--balance", 100_000, "--currency", 978, check=True)
        if old.ask(6, hold, account, 1000, struct.pack("<I", 10**8))[0] != "ok":
            give_up("no hold")
    time.sleep(2)
    return holds


c, holds = stored("0.1", recipe, Ledger, at_its_time=True, archive=True, shards=2, voters=1, replace_after_millis=600_000, **CALM)
migrate(c).books()

text = "account,amount,currency,hold,step,reference\n" + "".join(f"{account},700,978,{key(hold)},P01,74\n" for account, hold in holds.items())


def resolve_all():
    cases = c.exceptions()
    with ThreadPoolExecutor(24) as pool:
        codes = list(pool.map(lambda it: c.cli("resolve", it["key"], "--new").returncode, cases))
    say("resolve --new:", sorted({(it["reason"], code) for it, code in zip(cases, codes)}))


c.kill("r0s0")
need("no failover", lambda: c.shard().get("witnesses"))
c.clear(text)
resolve_all()
if {c.paid(it) for it in ROWS} != {700}:
    give_up("the first resolutions")
if not CONTROL:
    c.procs["spare0"].kill()
    c.destroy("r1s0")
    c.destroy("spare0")
    c.start("r0s0")
    c.start("spare0")
    time.sleep(3)
    need("no accept-loss", lambda: c.cli("recover", "accept-loss", "--shard", 0, "--lose-acknowledged-answers").returncode == 0)
    need("the archive was not repaired", lambda: c.cli("archive", "--until-now").returncode == 0)
c.clear(text)
resolve_all()
code = c.clear(text)[0]
held = [it for it in ROWS if c.ok("GET", str(it))["statement"]["open_holds"]]
c.batch([{"kind": "capture", "account": str(account), "id": key(), "hold": key(hold), "amount": "700"} for account, hold in holds.items()])
wrong = {it: paid for it in ROWS if (paid := c.paid(it)) != 700}
verdict(
    not held and not wrong,
    f"`clear` exited {code}, and {len(c.exceptions())} exceptions are open; holds were left on {held}; each owes 700, and these have paid otherwise: {wrong}",
)
