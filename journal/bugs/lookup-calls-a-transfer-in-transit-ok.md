# The command line calls a transfer in transit ok

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** While the payee's shard was down, `clockwork lookup --id` showed the one row `transfer ok`, where the edge said `in_transit`.

**Cause.** It printed the records as the feed has them, in which `ok` means only that the payer was debited.

**Fix.** A debit without an end is shown as `in_transit`, also in JSON.

**Test.** `archive/lookup_calls_a_transfer_in_transit_ok.py`.
