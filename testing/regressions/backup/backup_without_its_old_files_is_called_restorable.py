"""`status` calls a backup restorable up to this second although its older files have been deleted, as a bucket's expiry rule would.

Expected: the backup can be restored again, and `status` tells of the moments that are lost.
Came: `--verify` found no backup, while `status` went on showing new moments.
--control: nothing is deleted.
"""

from pathlib import Path

from _following import await_slot, claimed, follow, verified
from lib import until
from small_ledger import CALM, CONTROL, Ledger, verdict

c = Ledger(**CALM).up(0).whole()
saved = c.dir + "/saved"
follow(c, saved)
await_slot(c, saved, c.open(1, 1000)[1][0])
old = [it for it in Path(saved).rglob("*") if it.is_file() and not CONTROL]
await_slot(c, saved, c.pay(1, 1)[1][0])
for it in old:
    it.unlink(missing_ok=True)
slot = c.pay(1, 1)[1][0]
is_restorable = bool(until(lambda: verified(c, saved, "--at-slot", slot), 40))
is_told = CONTROL or bool(until(lambda: "the backup has a gap" in c.cli("status").stdout, 15))
is_true = not (reported := claimed(c)) or bool(verified(c, saved, "--at-slot", reported))
saw = f"a later payment can be restored: {is_restorable}; status tells of the loss: {is_told}; its moment can be restored: {is_true}"
verdict(is_restorable and is_told and is_true, saw)
