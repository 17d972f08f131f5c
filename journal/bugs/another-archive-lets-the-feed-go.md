# A second archive, or an emptied one, let the nodes drop what the real one lacked

Severity: lost data. Status: fixed.

**How it showed.** In a cluster with an `archiver`, `clockwork archive --to ELSEWHERE` spoke with that certificate by default, and confirmed all that it had read. So did an archiver whose disk was not mounted: it began a new
archive in the empty folder, at the oldest change that was left, and exited with 0. The nodes could then drop changes that the real archive never got.

**Cause.** The nodes know the archiver by its certificate, and not by its archive.

**Fix.** An archiver confirms nothing if the cluster file names another place as its `archive`, and says so. One that would confirm does not begin a new archive if the feed has lost its start, unless it is given `--accept-gap`.
The runbook's steps for a restore, and for turning the feed on, now name the archiver too: a cluster that was made by them did not keep its feed for it.

**Test.** `neither_a_second_archive_nor_an_emptied_one_lets_the_nodes_drop_what_the_first_lacks`, in `crates/clockwork/tests/command_line/archive.rs`.

**Cost.** The first start of an archiver takes `--accept-gap` in a cluster whose feed was turned on late, or has dropped its start.
