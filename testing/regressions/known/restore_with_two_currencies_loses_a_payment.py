"""`restore --name` takes another `--currency` for each replica, and one failover then silently loses an approved payment (CORE-1, CORE-2, FAULT-1).

Steps: back up a cluster whose accounts have no currency. Restore r0s0 with `--currency 978`, and r1s0 without it, as when the option is
forgotten on one host. Start all, run `wait`, and make a payment that names no currency. r1s0 is then paused, and 300 euros are paid. r0s0 is
destroyed, and r1s0 wakes. With --no-fault nothing is paused or destroyed.

Expected: a command or a node refuses the mismatch before anything is answered, or the second replica copies the first.
Came: `restore`, `wait` and `status` all exit 0, and the shard answers. r1s0 replays the approved payment from the witness as `no_currency`,
and serves on without it, with no alarm. With --no-fault the shard stops at that payment, with "replicas disagree".
--control: both get `--currency 978`.
"""

import signal
import sys

from _common import *
from lib import give_up, key

old = Ledger(**CALM).up(0)
old.open(7, 1000)
old.cli("backup", "--to", old.dir + "/backup", check=True)
for n in old.procs:
    old.kill(n)
c = Ledger(7200, init=False, **CALM)
restore = ["restore", "--from", old.dir + "/backup"]
codes = [
    c.cli(*restore, "--name", "r0s0", "--currency", 978).returncode,
    c.cli(*restore, "--name", "r1s0", *["--currency", 978] * CONTROL).returncode,
]
for n in c.voters:
    c.start(n)
if any(codes) or not until(
    lambda: not (c.cli(*restore, "--configuration").returncode and c.cli(*restore, "--configuration", "--currency", 978).returncode), 15
):
    give_up("the restore failed") if CONTROL else verdict(True, "the restore refused the mismatch")
for n in c.nodes + c.spares:
    c.start(n)
if c.run("wait", "--seconds", 30).returncode:
    give_up("the restored cluster does not serve") if CONTROL else verdict(True, "the cluster does not start on folders that differ")
say("a payment without a currency:", c.pay(7, 100))
euros = ["authorize", "--account", 7, "--amount", 300, "--currency", 978, "--id", key()]
if "--no-fault" in sys.argv:
    first = c.run(*euros)
    after = c.balance(7, seconds=15)
    status = c.run("status")
    verdict(
        after is not None, f"`wait` passed and the shard answered; a payment in euros then exited {first.returncode}, and 15 s of reads got {after}"
    )
c.sig("r1s0", signal.SIGSTOP)
need("no failover", lambda: c.balance(7, via=["r0s0"]) == 900)
need("the payment in euros was not approved", lambda: c.run(*euros).returncode == 0)
c.destroy("r0s0")
c.sig("r1s0", signal.SIGCONT)
after = c.balance(7, seconds=15)
retry = c.run(*euros)
status = c.run("status")
verdict(
    after == 600 and retry.returncode == 0,
    f"300 euros were approved, which left 600. After the loss of r0s0 the balance is {after}, "
    f"a retry exits {retry.returncode} ({' '.join(retry.stdout.split()[:2])}), and `status` exits {status.returncode}",
)
