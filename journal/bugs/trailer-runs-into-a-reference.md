# A trailer that has run into a reference lets its row be posted twice

Severity: wrong money. Status: open. Date: 2027-01-10.

**Who found it.** [An independent test of joined files](joined-files-are-still-misread.md).

**How it showed.** A file lacked its last line ending, and a trailer was appended, so the reference `7401` became `7401END`. The row came again with a corrected step, and was posted again.

**Cause.** A reference may be any text, so the row alone is sound.

**Fix, in part.** A network's references are numbers of one length. If most of a file's are, `clear` refuses one that ends its line and goes on after such a number, until it is put in quotes.
A narrower alphabet would catch more, but would have users change references that are posted already.

**Tests.** `a_trailer_in_a_reference_shows_beside_references_that_are_numbers`. `files/trailer_runs_into_the_only_reference.py` shows what remains, and is expected to fail.

**Cost.** A reference that an operator has given a suffix needs quotes if it is the last column.

**What remains.** A file with one or two rows, references that are no numbers, and a trailer of digits alone. Each has the same bytes as a sound file.

**A cut between two lines** is as invisible, and `files/file_cut_between_two_lines_is_taken_as_whole.py` shows it. Demanding `--total` would close it for `clear`, but only if the total comes from the sender. An operator who has none would add up the cut file, and
every existing job would fail until then. So it was not built.
