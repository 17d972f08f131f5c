"""A backup from before finalizing is restored as a finalized cluster whose shards heed none of its dismissals (CLEAR-9, BACK-5).

Steps, under 0.3: a row of 700 is the exception `no_account`, and is dismissed. A backup is taken, and this release restores it by the runbook,
with the same archive, which still has the dismissal. `upgrade --check` says "There is nothing to finalize". The account is opened, and the row is
sent over HTTP.
Expected: `resolved`, as a choice "lasts through splits, backups, restores" (docs/operating/clearing.md).
Came: `ok`, and 700 are debited.
Control: the operator runs `upgrade --finalize` all the same. --early: the row comes before the runbook's archiver. Needs CLOCKWORK_0_3.
"""

import json
import os
import sys
from pathlib import Path

from _operating import CONTROL, Ledger, need, verdict
from lib import give_up, key

old, purchase = Ledger(os.environ.get("CLOCKWORK_0_3") or give_up("it needs CLOCKWORK_0_3")), key()
with_archive, backup, path = f'archive = "{old.dir}/archive"\narchiver = "settlement"\n', old.dir + "/saved", Path(old.dir, "day.csv")
Path(old.file).write_text(with_archive + old.text)
old.up(edges=0).start("archive")
need("the archive", lambda: old.cli("exceptions").returncode == 0)
path.write_text(f"account,life_cycle,amount,currency,step,reference\n1,{purchase},700,978,P01,74\n")
old.run("clear", path)
[listed] = json.loads(old.cli("exceptions", "--json", check=True).stdout)["exceptions"]
old.run("resolve", listed["key"], "--dismiss", check=True)
old.cli("backup", "--to", backup, check=True)
old.cli("archive", "--until-now", check=True)
old.kill_all()

c = Ledger(port=7200, init=False)
Path(c.file).write_text(with_archive + c.text)
for name in c.voters:
    c.start(name)
c.cli("restore", "--from", backup, "--name", "r0s0,r1s0", check=True)
need("the configuration", lambda: c.cli("restore", "--from", backup, "--configuration").returncode == 0)
for name in [*c.nodes, *c.spares, "edge0"]:
    c.start(name)
c.whole()
if CONTROL or "--early" not in sys.argv:
    c.cli("archive", "--after-restore", "--until-now", check=True)
    c.start("archive")
    need("the archive", lambda: c.cli("exceptions").returncode == 0)
c.run("upgrade", "--finalize" if CONTROL else "--check", check=True)
c.cli("open", "--account", 1, "--balance", 1000, "--currency", 978, check=True)
row = {"step": "P01", "class": "row", "amount": "700", "currency": 978, "digest": "74"}
outcome = c.call("POST", f"1/purchases/{purchase}/events", row)["outcome"]
if outcome not in ("ok", "resolved"):
    give_up(f"the row got `{outcome}`")
verdict(outcome == "resolved", f"the dismissed row got `{outcome}`, and the account has {c.ask(3, 0, 1)[2]} of 1000")
