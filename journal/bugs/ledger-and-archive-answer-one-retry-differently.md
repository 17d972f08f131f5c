# The ledger and the archive gave one retry different answers

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** Independent tests of the archive, which compared prompt retries with late ones.

**How it showed.** No money was wrong.

- A payment on a euro account named no currency. Its ID in dollars was `id_conflict` from the ledger, and `ok` from the archive.
- A payment in dollars was declined. Its ID in yen got that decline from the ledger, and `id_conflict` from the archive.
- The reversal of a partial authorization that also had an advice named no amount. Its late retry named one.

**Cause.** "Is this the same request?" was written twice, and each side lacked a fact. The ledger did not keep the first currency, and the archive did not know the account's.

**Fix.** Both go by `types/src/retry.rs`, and by `Kind::names_amount_given_back`. Under rules 9 the ledger keeps a request's currency where its outcome does not tell it, and a read of the lineage tells the account's.
Writing the rule once showed two more differences, which are gone too. A fifth partial reversal was taken if it was late. And a reversal's late retry lost its amount once a payment had come after it.

**Rejected.** Keeping every request's currency would take memory for each payment. Having a late sender read the account would add a round trip, and change `Archive::settle` for the programs that call it.

**Cost.** A decline of that sort takes up to 6 more bytes of `id_memory`. All three symptoms remain until the upgrade is finalized, and the last two for requests that were decided before then.

**Test.** `the_ledger_and_an_archive_give_a_retry_one_answer_in_any_currency` and `a_reversal_beside_events_names_one_amount_in_time_and_late` in `crates/ledger/tests/ledger/mended_rules.rs`. The ledger's model no longer excuses a late answer for its currency.
On real processes: `leads/late_retry_of_a_reversal_gets_another_answer.py`, `leads/retry_in_a_third_currency_gets_the_first_answer.py` and `archive/late_request_in_another_currency_is_approved.py` in `testing/regressions`.
