# After an outage, the list of unconfirmed postings misdates them

Severity: wrong answer. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test on real processes.

**How it showed.** Every machine was down for three days, and an advice was posted while ledger time lagged. `exceptions --unconfirmed 2` listed it at once, and `--from` a minute ago left it out.

**Cause.** The command made a range of wall time, and compared it with ledger time.

**Fix.** It selects and shows postings by the date that settlement gives them. Their `wall` would not do: a posting from a false leap would then be hidden until the false date.

**Test.** `time/unconfirmed_list_misdates_postings_after_an_outage.py`.
