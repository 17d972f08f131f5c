# A reference with a spreadsheet's mark for text was posted again

Severity: wrong money. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of that day's fixes, on real processes.

**How it showed.** An export wrote references as `="7400..."` or `'7400...`, to keep a spreadsheet from rounding them. `clear` took the file. The network's own file then brought the plain reference under a corrected step, and the row was debited a second time.

**Cause.** A reference may be any text, so the mark became a part of it. Only a spreadsheet's decimal point was refused.

**Fix.** A number behind such a mark makes its row wrong, with a message that names the cause. That holds for the terminal, the merchant and the retrieval number too. We do not strip the mark, since earlier releases have stored references with it, and a rerun would no longer match them.

**Tests.** `files/reference_with_a_spreadsheets_text_mark_is_posted_again.py`, and two cases in the unit tests of `clear/rows.rs`.

**Cost.** Such a file must be exported again.

**What remains.** A marked reference that has letters is still taken as it is written, as clearing.md's assumption on stray text says.
