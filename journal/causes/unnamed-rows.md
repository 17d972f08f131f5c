# Nothing firm said which payment a clearing row was

**Cause.** A row without an ID of its own was named after its file, its neighbours or its rank among equal rows. Sorting, correcting or exporting the file changed that name, and two true payments could share one.

**What holds now.** A row [must have a step and a reference](../../docs/operating/clearing.md#once-however-often-it-is-run), and its purchase posts each of them once. The file has no identity any more.

## The bugs

- [A clearing file was posted again after an edit, a spreadsheet or a new card key](../bugs/clear-posts-a-changed-file-again.md)
- [A clearing file was posted again once a column was rewritten in every row](../bugs/clear-posts-a-rewritten-file-again.md)
- [A clearing file was posted again once a spreadsheet had rounded its retrieval numbers](../bugs/clear-posts-rounded-retrieval-numbers-again.md)
- [A clearing file without references was posted again once it was both sorted and corrected](../bugs/clear-posts-a-sorted-and-corrected-file-again.md)
- [A copy of a clearing file is posted again if it is like another day's file](../bugs/clear-posts-a-copy-that-is-like-another-days-file.md)
- [A corrected file left a posted row's exception open](../bugs/corrected-file-leaves-a-posted-rows-exception-open.md)
- [A corrected file posted a dismissed row after `archive expire`](../bugs/corrected-file-posts-a-dismissed-row-after-expire.md)
- [A day's file of standing charges could not be posted as the network sent it](../bugs/clear-refuses-standing-charges.md)
- [A few rows that are copied out of a large clearing file are posted again](../bugs/rows-copied-out-of-a-large-file.md)
- [A plain hold's row without a step was posted again once it was edited](../bugs/edited-row-without-a-step-is-posted-again.md)
- [A posted row without a step stayed listed, and `resolve --new` posted it again](../bugs/posted-row-stays-listed.md)
- [A resolved refund made a conflict of its sale's row](../bugs/resolved-refund-puts-the-sales-row-in-doubt.md)
- [A row that the network corrected was posted again](../bugs/corrected-row-is-posted-again.md)
- [A row that was listed twice was dropped as its own copy](../bugs/row-listed-twice-is-dropped-as-its-own-copy.md)
- [A row whose type was corrected after a person had posted it went unnoticed](../bugs/row-with-a-corrected-type-goes-unnoticed.md)
- [Copied rows were posted again although the cluster had an archive of them](../bugs/clear-passes-over-the-clusters-archive.md)
- [Equal rows on two cards of an account were posted twice](../bugs/equal-rows-on-two-cards-are-posted-twice.md)
- [Equal rows without a step on several cards were renumbered, and one was posted wrongly](../bugs/rows-on-two-cards-are-renumbered.md)
- [Final rows and resolved rows did not show that they had had no step](../bugs/final-rows-did-not-show-their-names.md)
- [Finalizing made an exception of a posted row](../bugs/finalizing-makes-an-exception-of-a-posted-row.md)
- [Rows without a step were posted twice, or dropped](../bugs/rows-without-a-step-are-posted-twice-or-dropped.md)
- [Two runs of `clear` both reported the same rows as posted](../bugs/two-runs-both-report-the-same-rows.md)
- [Two versions of a row are posted after its dismissal on a wrong card](../bugs/two-versions-of-a-dismissed-row-are-posted.md)
- [With a daily `--note`, a `partial` row was posted twice](../bugs/note-posts-a-partial-row-again.md)
- [`clear` declined a sound row because of another row of its own file](../bugs/clear-declines-its-own-rows.md)
- [`clear` forgot which rows it had declined](../bugs/clear-forgets-declined-rows.md)
