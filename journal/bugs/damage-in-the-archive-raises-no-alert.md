# Damage in the archive raised no alert, and ended one

Severity: false all-clear. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the archive's fixes.

**How it showed.** While a broken run held up all publishing, `status` and the metrics showed a healthy archive. With a damaged index of exceptions, a restarted archiver reported none open, and never wrote the file again.

**Cause.** Only an archiver's log knew of broken files. The count of exceptions began at 0, and its errors never reached the writer.

**Fix.** Each archiver names a few broken files in the manifest. `status` shows them, and says if publishing has stopped, and `ClockworkArchiveDamaged` fires. The age of the oldest unpublished run would not do, as `--file-seconds` may be hours.
The count has no value until it has succeeded, and a file that it cannot read is written again. Every archiver now mends what it finds, since the one that publishes may serve no metrics.

**Tests.** `a_file_that_a_reader_finds_damaged_is_shown_in_the_status_until_it_is_written_again`, `clearing/damaged_index_ends_the_alert_for_open_exceptions.py` and `archive/nothing_shows_that_publishing_has_stopped.py`.

**Cost.** One more thread in each archiver.
