# A repeat was debited again although the ledger had kept its original's name

Severity: wrong money. Status: fixed.

**How it showed.** The original was over a day older than its repeat, and older than the archive. With no archive the repeat was refused. Also, an archive of under a day gave the repeat of a lost message `94`, which a network does not repeat.

**Cause.** The ledger believed an archive that had found nothing, however late that had begun, and could not tell a day that was missing from a doubtful copy.

**Fix.** The archive says if it began within the half year. A repeat whose name the ledger has kept then gets `91`, and so does one whose day is missing.

**Test.** `a_repeat_is_refused_if_its_name_is_among_the_forgotten_and_the_archive_may_have_begun_since`, and `test_a_repeat_is_refused_for_now_if_its_name_was_used_before_the_archive_began`.

**Cost.** For that half year, the repeat of a lost message is refused if its card's terminal has used the trace number before, as it is without an archive.
