# A row that quoted another copy of its message was posted again

Severity: wrong money. Status: fixed.

**How it showed.** A 0220 was lost, its repeat was posted ten minutes later, and the row quoted the first. The card paid twice, with exit code 0. With `--archive` it did so too if the row quoted a repeat
of only two minutes after the original.

**Cause.** The ledger matches copies that are a day apart, and `clear` only those within 180 s. It read the archive from a minute before the time in the row.

**Fix.** It reads from a day before, and looks at all copies since then. One with the row's retrieval number is its posting. Without numbers, a posting of its amount that has had no row
has it declined as `posted_otherwise`, since a terminal may use a trace number again in that time.

**Test.** `test_a_row_is_not_posted_again_if_it_quotes_another_copy_of_its_message`, in `testing/end_to_end/test_clearing.py`.

**Cost.** One more day of each account is read from the archive. Such a decline must be settled by hand. [A copy from before history begins](clear-misses-a-posting-from-before-history.md) was still missed.
