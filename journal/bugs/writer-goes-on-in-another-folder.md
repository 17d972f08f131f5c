# An archiver or a backup went on in another folder than it had begun in

Severity: lost data. Status: fixed.

**How it showed.** The folder was moved away while it was being written, as a disk that is unmounted lazily is. The writer made it again, and went on. `backup` exited with 0, and neither folder could be restored.
The archiver left its history in two halves, and went on telling the nodes that they could drop the feed.

**Cause.** Every write went by the path, and made the folder if that was missing. The lock stayed with the old one.

**Fix.** A writer checks before each write that the path still leads to the folder that it locked, and otherwise ends with an error. An archiver that is started again then
[refuses the empty place](another-archive-lets-the-feed-go.md).

**Test.** `a_writer_does_not_go_on_in_another_folder_than_the_one_that_it_locked`.

**Cost.** An archive's folder cannot be moved while its archiver runs.
