# A backup replayed under the settings of its own cluster file

Severity: lost data. Status: fixed.

**How it showed.** A cluster had 26,214 accounts. With an edited `account_memory` its backup verified, and restored 30,000 or 13,107.

**Cause.** The manifest got its settings from the file on the backup's machine.

**Fix.** It gets them from a replica. A file with another number of shards is refused.

**Test.** `a_backup_has_the_clusters_settings_whatever_its_own_file_says`.

**Cost.** One more call.

**What remains.** A backup that was taken earlier has the settings that it has.
