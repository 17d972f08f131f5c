# The runbook's steps for a late reader shut the live archive

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test that followed the runbook.

**How it showed.** One step restores a backup only to list the balances. It was refused, and the error advised `--archive`. That left a notice which no archiver of the live cluster removes.

**Cause.** `restore` had come to [demand the old archive](restore-passes-over-the-old-archive.md), and that step was overlooked.

**Fix.** The step has `--without-archive`, and the error says to give that whenever the old cluster goes on.

**Tests.** `archive/runbook_for_a_late_reader_shuts_the_live_archive.py`, which takes the option from the runbook's text.

**Cost.** None.
