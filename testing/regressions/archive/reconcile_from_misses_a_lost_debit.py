"""`reconcile --from` leaves out only earlier transfers (RECON-2).

Steps: in a quiet cluster, a transfer is answered `ok` after the time that is given as `--from`. An accepted loss then takes its debit.
Expected: it is listed, although no change that is left is as old as that debit.
"""

from _transfers import Bank, next_second, transfer
from small_ledger import need, verdict

c = Bank(shards=2, spares=0, min_copies=1).up(0)
payer, payee = c.open_on_each_shard()
c.cli("archive", "--until-now", check=True)
c.fail_over("r1s0")
since, request = next_second(), transfer(payer, payee, 2_500)
need("the transfer did not end", lambda: c.ask(*request))
c.destroy("r0s0")
c.start("r1s0")
c.start("r0s0")
need("the loss was not accepted", lambda: c.accept_loss(0).returncode == 0, 60)
c.whole().cli("archive", "--until-now", check=True)
need("the loss did not take just the debit", lambda: (c.balance(payer), c.balance(payee)) == (10_000, 12_500))
code, found = c.reconcile("--from", since)
verdict((code, len(found["one_sided"])) == (1, 1), f"reconcile exited with {code}, and listed {found['one_sided']}")
