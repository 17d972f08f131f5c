# A repeated `migrate` passed over `--currency`

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the operator's tools.

**How it showed.** A run without the option was interrupted after its first switch. A second with `--currency 978` succeeded, and no account of that shard had a currency.

**Cause.** The option lived only in the command, and was used only for shards that were not yet switched.

**Fix.** A prepared folder's record has the currency. Once a folder is switched, its record decides for every shard: a repeat without the option follows it, and one with
another currency is refused. If all shards are finished, and so no record is left, the option is refused too.

That last refusal was [a bug too](migrate-cannot-be-repeated-with-its-currency.md), and the currency has since moved to a file of its own.

**Tests.** `a_repeated_run_keeps_to_the_currency_with_which_the_first_folder_was_switched`, and `operator/repeated_migrate_passes_over_currency.py`.

**Cost.** The record has one optional field. One that 0.3 wrote counts as having no currency, so finish a migration with the release that began it.
