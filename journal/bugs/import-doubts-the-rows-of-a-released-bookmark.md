# `import` doubted rows that the last release had opened

Severity: false report. Status: fixed on 2027-01-08.

**How it showed.** We killed the last release's import within a batch, spent from two of that batch's accounts, migrated the cluster, and ran the import again. It called both lines in doubt and opened nothing, although the ledger
still remembered their openings.

**Cause.** A row's ID had been given a cheaper hash. But a bookmark stores only the time of its batch, and the next run works the IDs out again, so that hash is part of the file's format.

**Fix.** The IDs are made as before, without allocating.

**Test.** `import/bookmark.rs`.
