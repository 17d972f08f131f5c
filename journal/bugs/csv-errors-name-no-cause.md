# An ordinary export was refused with a message that named no cause

Severity: false report. Status: fixed on 2027-01-08.

**How it showed.** Semicolons, tabs, an extra column, a trailing comma and UTF-16 all got "the first line must be `number,balance,limit`", also where it had those very columns.

**Fix.** One reader serves `import`, `card import` and `clear`. The header is the first line that has the required columns under any of four separators, so nothing is inferred from the data.
Tolerance brought three new ways to be wrong in silence, and each has a rule:

| Danger | Rule |
| --- | --- |
| `tpye` is passed over, and refunds are debited. | An unused column that resembles an absent one which bears on money stops the command. Other unused columns are named in a warning. |
| A spreadsheet has sorted the header into the rows, and those above it pass for a title. | A line above the header that looks like a row stops the command. |
| An unquoted `1,250` moves into a nameless last column. | Nothing may stand to the right of the last named column. |
| A file has CR endings and one LF at its end, so all its rows are unused columns of the header, and the command succeeds with none. A later review found this. | A line break of another kind within a line stops the command. |

**A wrong guess.** We looked for UTF-16 only when no header was found. But names are compared by their letters alone, so its zero bytes fell out, the header passed, and every row was malformed. A unit test showed it.

**Test.** `bulk/records.rs`. We also ran 147 respelled copies of three small files through the three commands. 78 gave the same result. 64 were refused, such as those with `1250.0`, `1,250`, an exponent or a merchant outside ASCII.
Five differed on purpose: three had no rows, and two had lost the column `type`, whose default is `purchase`. None was misread.
