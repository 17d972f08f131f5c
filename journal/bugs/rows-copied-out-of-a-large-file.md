# A few rows that are copied out of a large clearing file are posted again

**Closed on 2027-01-08** by [clearing by events](../decisions/clearing-by-events.md). The test is `test_rows_are_posted_once_however_their_file_is_copied_sorted_or_respelled`. What follows describes the old design.

Severity: wrong money. Status: closed.

It is fixed wherever the feed or an archive has the earlier file, and for short files. For the rest there is a proof below.

**How it showed.** A row of a cleared file was put in another file, although it had not been declined. It named no hold, and was posted twice.

**Cause.** Only a sample of each file is marked in the ledger. A mark for every row is as large as an account, so one day's clearing would fill `account_memory`.

**Fix.**

- A row's ID says what the row was and where in its file (`types/src/row_id.rs`). Before it posts, `clear` compares every row with the postings in the nodes' feed and in the archive (`clear/repeats.rs`).
- Each row says up to which slot it was compared. A shard refuses it if another file has posted since (`ledger/src/fence.rs`), and the run then compares again. That covers two files at once, a paused run,
  and the batch in which a run was killed, whose rows used to be sent again unchecked.
- A file of up to 16 rows, such as corrections make, is refused if history does not reach back to the first longer file. `--skip-errors` is the operator's word that its rows are not posted.
  The feed reaches back if it shows that file's marker. By times alone, a restored cluster refused every short file for good if its first long one came within a minute of its first change.

**Still open, with no fix possible.** A few rows without holds are copied into a file of over 16 rows, and neither the feed nor an archive that `clear` can read has the earlier file. Only the sample is then left.
The ledger's memory is fixed and the rows are not bounded, so two different pasts come to the same ledger, of which only one has that row. The same file must be posted in one and refused in the other.
To refuse both would refuse every daily file on a cluster without an archive, so its operator would have to waive the check every day, and nothing would be gained. A filter of all rows in the ledger
comes to the same, since it fills and then matches every row. A run with an archive that reaches back has no such limit.

The proof once covered too much: a cluster may have an archive that the run was not told of. [That is fixed](clear-passes-over-the-clusters-archive.md).

**Test.** `ledger/tests/ledger/cleared_holds.rs`, `command_line/clear.rs` and `testing/end_to_end/test_clearing.py`, where the long file without any history is expected to fail.

**Cost.** A pass over the whole feed for each file, and over the whole archive if the file has more than 4,096 accounts. One more read for each card, one more round trip for each batch, 25 bytes for each row
in the log, and about 50 in the command's memory. Without an archive, every short file with a row that ends no hold needs `--skip-errors` once the feed has dropped the first long file, and after a restore of a later backup. Files are posted one after another, and one that waits is checked again every few seconds. Under 100,000 payments a second on three cores, with 3 million changes in the feed, a file of 20,040 rows took 3.4 s and 42 MiB. It took 4.4 s and 522 MiB when
every change of an account with an ended hold was kept. Each was run once.
