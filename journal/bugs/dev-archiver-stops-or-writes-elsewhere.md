# The archiver of `dev` did not start, or wrote to another place than the cluster file names

Severity: stall. Status: fixed.

**How it showed.** `dev --archive` on a cluster whose feed had dropped its start had the nodes keep the feed, while its archiver ended at once with "this archive is new". It also always wrote to `D/archive`.
With `--set archive=ELSEWHERE` that archiver confirms nothing, and the nodes would in the end refuse payments. On a restored cluster it replaced the file's `archive`, which left the real archive behind its notice.

**Cause.** Both came with [the rule that only the named archive frees the feed](another-archive-lets-the-feed-go.md).

**Fix.** `dev` writes to the place that the cluster file names, and names one only if there is none. It lets a new archive begin late if the file named no `archiver` before.
The guide to deploying had the same mismatch with the systemd unit's place, and now says so.

**Test.** `dev_begins_an_archive_late_and_where_the_cluster_file_says`.

**Cost.** None.
