# After a restore, `dev` began a second archive

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test that followed the guide to backups.

**How it showed.** After `restore --dir D --archive OLD` and `dev --dir D`, the cluster had a new, empty archive. `exceptions` said that none was open, and the old archive refused its readers.

**Cause.** `restore` told the old archive of the new cluster, but not the new cluster of the archive. So `dev` took it for one that had never had any.

**Fix.** `restore --dir` writes the place into the new cluster file. Nothing can read the archive until an archiver has run with `--after-restore`, and the guide now has that line.

**Tests.** `a_cluster_that_is_restored_into_a_folder_goes_on_with_the_archive_that_it_was_given`, and `archive/dev_begins_a_second_archive_after_a_restore.py`.

**Cost.** None.
