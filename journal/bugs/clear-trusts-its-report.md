# After a restore, `clear` trusted its old report

Severity: lost data. Status: fixed.

**How it showed.** It exited with 0, with 17 of 1,000 rows posted, and no later run would post the others.

**Cause.** A batch in the report was believed, and finished, if the ledger had its marker at all.

**Fix.** The report counts only for a batch that the ledger has as done, with the same time and the same declined rows. Any other batch is
sent again under its IDs. The report is then written anew, and the old one is kept beside it.

**Test.** `command_line/clear.rs`.

**Cost.** A run that is killed between writing a batch's report and finishing it now needs the archive, if it is resumed after the retry window.
