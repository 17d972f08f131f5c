"""`archive expire` removes an exception whose resolution is only seconds old. After a restore the event is neither posted nor listed.

Steps: an advice for an account that is not open becomes an exception. Later a backup is taken. `archive expire` refuses to pass the open
exception, so the operator opens the account, posts the advice with `resolve`, and expires up to a time before the backup. Then the backup
is restored with its archive.
Expected (CLEAR-7, ARCH-10): the restore takes the posting back, so the exception is open again, and `exceptions` lists it.
Came: it lists nothing. The network has had its answer, and never sends the advice again.
"""

from datetime import UTC, datetime

from lib import give_up, key
from small_ledger import CALM, Ledger, need, verdict

old = Ledger(archive=True, **CALM).books()
saved, archive, purchase = old.dir + "/saved", old.dir + "/archive", key()
old.open_in_euros(1)
old.call("POST", f"2/purchases/{purchase}/events", {"step": "P01", "class": "advice", "amount": "700", "currency": 978})
(exception,) = need("the advice became no exception", old.exceptions)
expire = "archive", "expire", "--before", datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ"), "--yes"
old.open_in_euros(2)
old.cli("backup", "--to", saved, check=True)
old.cli("archive", "--until-now", check=True)
if old.run(*expire).returncode == 0:
    give_up("the archive expired past an open exception")
old.run("resolve", exception["key"], "--purchase", purchase, "--step", "P01", check=True)
need("the advice was not posted", lambda: old.paid(2) == 700 and not old.exceptions())
old.run(*expire)
old.kill_all()

new = Ledger(port=7200, init=False, **CALM)
new.prepend(f'archive = "{archive}"\narchiver = "settlement"\n')
new.cli("restore", "--from", saved, "--name", ",".join(new.nodes), check=True)
for name in new.voters:
    new.start(name)
need("the configuration", lambda: new.cli("restore", "--from", saved, "--configuration").returncode == 0)
for name in new.nodes + new.spares:
    new.start(name)
new.whole().cli("recover", "accept-time", "--clocks-are-right", check=True)
new.run("archive", "--after-restore", "--until-now", check=True)
new.start("archive")
new.start("edge0")
paid, listed = new.paid(2), len(new.exceptions())
verdict(paid == 700 or listed == 1, f"after the restore the account has paid {paid} of the advice's 700, and {listed} exceptions are listed")
