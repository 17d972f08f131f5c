# An archiver without its disk began a second archive, and the nodes dropped what the first lacked

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Found by** an independent test of the operator's manual: `testing/regressions/manual/archiver_without_its_mount_lets_the_feed_go.py`.

**How it showed.** In a cluster whose feed had not yet wrapped, an archiver started on an empty mount point, began a new archive there, and confirmed it. The real archive then needed `--accept-gap`.

**Cause.** [The earlier fix](another-archive-lets-the-feed-go.md) asked whether the feed had lost its start. That is only a late sign that an archive exists.

**Fix.** An empty place never means a new beginning once any replica has had a confirmation. The replicas already keep that slot and tell it to readers, so it works against older nodes too. `--accept-gap` is the operator's word that the first archive is lost.

**Rejected.** An identity for each archive, which the nodes would keep. It would need a new call and a new version, and would not help before finalizing.

**Test.** `no_second_archive_is_begun_in_an_empty_mount_point_although_the_feed_is_whole`, in `crates/clockwork/tests/command_line/archive.rs`.

**Cost.** A first archive needs `--accept-gap` if `feed --give-up-through` was run before it.
