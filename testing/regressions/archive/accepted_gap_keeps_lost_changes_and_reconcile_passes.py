"""The archive gives up what an accepted loss has taken, although that spans more epochs than a lineage keeps (ARCH-11, RECON-2).

Steps: one replica of shard 0 is away while the other restarts 17 times. A transfer to shard 1 is answered and archived. That replica's disk is
then lost, and the loss is accepted. The archiver cannot confirm the history, and is given `--accept-gap`.
Expected: no lookup has the debit, and `reconcile` lists the transfer.
"""

from _transfers import Bank, transfer
from lib import key
from small_ledger import need, verdict

c = Bank(shards=2, spares=0, min_copies=1).up(0)
payer, payee = c.open_on_each_shard()
c.whole().fail_over("r1s0")
for _ in range(17):
    c.kill("r0s0")
    c.start("r0s0")
    need("the shard did not come back", lambda: c.wait(["r0s0"]) and c.balance(payer), 60)
request = transfer(payer, payee, 2_500)
need("the transfer did not end", lambda: c.ask(*request))
c.cli("archive", "--until-now", check=True)

c.destroy("r0s0")
c.start("r1s0")
c.start("r0s0")
need("the loss was not accepted", lambda: c.accept_loss(0).returncode == 0, 60)
c.whole()
need("the loss did not take just the debit", lambda: (c.balance(payer), c.balance(payee)) == (10_000, 12_500))
c.run("archive", "--until-now", "--accept-gap", check=True)
is_shown = key(request[1]) in c.cli("lookup", "--account", payer, check=True).stdout
code, found = c.reconcile()
verdict(not is_shown and code == 1 and len(found["one_sided"]) == 1, f"a lookup shows the lost debit: {is_shown}; reconcile exits with {code}: {found}")
