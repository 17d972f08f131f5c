# `migrate --currency` could not be repeated after its last step was interrupted

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of this round's fixes to the operator's commands.

**How it showed.** A run was killed as it renamed the cluster file. Every repeat then failed, and said that no account had got the currency.

**Cause.** The fix for [a repeat with another currency](repeated-migrate-passes-over-its-currency.md) kept the choice in the folders' records, which are removed
before the cluster file is written.

**Fix.** The choice is a small file of its own, which stays. Writing the cluster file first was not taken: nodes could then start beside a record, and a later
run would switch a blank folder back to it.

**Tests.** `a_repeated_run_keeps_to_the_currency_with_which_the_first_folder_was_switched`, and `upgrading/migrate_cannot_be_repeated_with_its_currency.py`.

**Cost.** None.
