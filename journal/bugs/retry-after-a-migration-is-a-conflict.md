# After a migration, the retry of a debited payment was an `id_conflict`

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of migration.

**How it showed.** Under release 0.1, a gateway whose clock was ahead named a currency on an account that had none. After `migrate`, the same request was refused, although its debit stood.

**Cause.** The ledger excused a retry's currency only if its ID was from before the migration. An ID may be 60 s ahead, as the rule for events already allowed.

**Fix.** Under rules 9 both go by `is_before_upgrade`.

**Rejected.** Marking each migrated answer would change what `migrate` and `restore` write, for the sake of one minute.

**Cost.** An ID from the minute after a migration gets its first answer even if it is reused with another currency.

**Test.** `a_retry_from_a_clock_that_was_ahead_at_the_migration_may_name_any_currency` in `crates/ledger/tests/ledger/mended_rules.rs`. On real processes: `testing/regressions/upgrading/retry_after_a_migration_is_an_id_conflict.py`.
