# A repeat whose field 7 was over a day after its forgotten original's was a new payment

Severity: wrong money. Status: fixed.

**How it showed.** A 0200 was debited and forgotten. Over a day later its 0201 came with a new field 7, and was debited again. So was an original that came after such a repeat.

**Cause.** The ledger and the archive looked back only a day.

**Fix.** They look half a year either way, which is as far as field 7 can name a time, and the later copy to arrive is refused. It is not matched, since a terminal may use a trace number again on another day.
Without an archive, the [names of forgotten messages](iso-repeat-held-up-with-its-name-forgotten.md) say whether there may be an original. Where those no longer reach half a year, a fresh repeat gets `91`.
What is left has no record anywhere, and [a file of its own](iso-repeat-held-up-without-an-archive.md).

**Test.** `a_repeat_is_refused_over_a_day_after_its_original_is_forgotten`, `an_original_is_refused_if_its_repeat_of_over_a_day_later_has_overtaken_it`, `a_repeat_is_compared_with_the_runs_of_half_a_year`, and `test_a_repeat_is_refused_if_the_archive_has_its_like_from_over_a_day_before`.

**Cost.** A repeat whose first copy was lost reads up to half a year of the archive's runs, and gets `91` while that takes over 3 s. That was not timed. Without an archive it waits up to 10 s on any shard that has dropped a name in that time, however quiet.
A shard that is restored from an earlier format counts as having dropped all that it had forgotten.
A new sale that is like one of the last half year in card, terminal, trace number, amount and field 37 is refused if only its repeat arrives.
