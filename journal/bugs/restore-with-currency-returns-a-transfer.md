# A restore with `--currency` takes back a transfer in transit

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of 7e280f46 on real processes.

**How it showed.** A transfer between two accounts without a currency was `ok` at the restored slot. After `restore --currency 978` its retry got `payee_has_other_currency`, and the payer had the money again.

**Cause.** A debt records its payer's currency. The restore gave one to the accounts, and not to the debts.

**Fix.** It gives it to the debts too. The other things that record a currency, resolutions and stored answers, already take none to mean the account's.

**Tests.** `backup/restore_with_currency_declines_a_transfer_in_transit.py`.

**Cost.** None.
