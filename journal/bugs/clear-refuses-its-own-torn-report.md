# After a power cut, `clear` refused its own new report

Severity: stall. Status: fixed.

**How it showed.** The outside check of the promises found it at 8f286b3d, with seed 499257 of `power_cuts_lose_nothing.py`. The same command failed for good with "is no report of this command". With another report every row was posted once.

**Cause.** The power failed between the write of the header and its sync. By the disk's model, the file kept its length and had only zeros. The header was written only into an empty file.

**Fix.** A file that is no longer than the header, and has only zeros, is new too.

**Test.** `a_report_whose_header_was_lost_in_a_power_cut_is_begun_again`.

**Cost.** The fix costs nothing.
