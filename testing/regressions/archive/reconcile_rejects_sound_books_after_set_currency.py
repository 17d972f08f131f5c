"""Each trial balance adds up after one side of a transfer has been given a currency (RECON-1, RECON-3).

Steps: three accounts without a currency pay each other in a row. The issuer then gives the middle one a currency.
Expected: `reconcile --backup` exits with 0, and the issuer has put into each currency what its accounts have.
"""

from _transfers import Bank
from small_ledger import verdict

c = Bank().up(1)
for account in "123":
    c.ok("PUT", account, {"balance": "10000"})
c.ok("POST", "1/transfers", {"to": "2", "amount": "2500"})
c.ok("POST", "2/transfers", {"to": "3", "amount": "700"})
c.ok("PUT", "2/currency", {"currency": 978})
code, found = c.reconcile("--backup", c.back_up_and_archive())
issued = {it["currency"]: it["issuer"] for it in found["trial_balances"]}
verdict((code, issued) == (0, {None: 18_200, 978: 11_800}), f"reconcile exited with {code}: {found['trial_balances']}")
