"""A second `accept-loss` goes on from the folder that the first gave up, and debits an undone payment again (CHG-7).

Steps: r1s0 is killed, and r0s0 and the witness approve a payment of 300. Both are lost, and the loss is accepted, so the payment is undone.
The shard goes through 34 more epochs. Then r1s0 and the witness are lost too. `accept-loss` asks for any folder, "however old", and that of r0s0 has turned up.
Expected: that folder is refused, or the shard goes on without the payment.
Came: the command announces only the loss of later answers, and the undone payment is debited again.
--control: the shard goes through only a few epochs.
"""

import shutil

from _operating import CONTROL, Ledger, need, opening, until, verdict
from lib import give_up, new_id

c = Ledger(crash_after=100, replace_after_millis=3_600_000).up(0).whole()
accept = ("recover", "accept-loss", "--shard", 0, "--lose-acknowledged-answers")
c.ask(*opening(1, 1000))
c.kill("r1s0")
c.ask(1, new_id(), 1, 300)
c.feed()
c.kill("r0s0")
c.kill("spare0")
shutil.rmtree(c.dir + "/spare0")
c.start("r1s0")
c.start("spare0")
need("no loss was accepted", lambda: c.cli(*accept).returncode == 0)
if c.ask(3, 0, 1)[2] != 1000:
    give_up("the payment was not lost")
last = c.epoch() + (4 if CONTROL else 34)
while c.epoch() < last:
    c.kill("r1s0")
    c.start("r1s0")
    c.ask(3, 0, 1)
c.kill("r1s0")
c.kill("spare0")
shutil.rmtree(c.dir + "/spare0")
c.start("spare0")
c.start("r0s0")
until(lambda: "MAY LOSE" in c.cli("recover", "accept-loss").stdout, 5)
if c.run(*accept).returncode:
    verdict(True, "the folder that was given up is refused")
balance = c.ask(3, 0, 1)[2]
verdict(balance == 1000, f"the balance was 1000 after the first loss, and is {balance} after the second")
