# The archive cannot return to a restored cluster that it has left

Severity: needless refusal. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test that restored random moments of several clusters' continuous backups, with one archive.

**How it showed.** The cluster B was restored from A's backup. It served, and had a backup of its own. Then A's backup was restored again, and the archive went on with that cluster. Then B's backup was restored, with the same archive.
`restore` exited with 0 and left its notice. `archive --after-restore` failed, and said to archive to a new place. Lookups in the old archive fail until the notice is removed by hand, and B's changes stay in `lost/`.
The ledger is exact, and no file is destroyed. But a new archive lacks everything before the restore, so late requests and clearing rows of earlier purchases are `too_old`.

**Cause.** `Manifest::return_to` drops every forebear and origin behind the cluster that it returns to. So the archive forgets that B descends from A, and at which slot.

**Fix.** B's backup names B's origin, so the archive need not remember it. It crosses that restore again, and is then filled from B's backup.

**Limits.** If the archive no longer has A's changes up to B's origin, it has a gap there, with a warning. It still cannot return to a cluster if it has also forgotten the one that this was restored from.

**Test.** `backup/archive_cannot_return_to_a_restored_cluster.py`. It holds with `--control`, which leaves the second restore out.
