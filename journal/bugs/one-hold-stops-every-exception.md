# One hold with 500 captures stopped `exceptions`, `resolve` and `clear` for everybody

Severity: stall. Status: fixed. Date: 2027-01-09.

An independent test of clearing found it (`testing/regressions/purchases/one_hold_with_many_captures_stops_exceptions_and_clear.py`).

**Cause.** The commands ask the archive for a record once for each exception or row. The archive copied each change once for each such question, and counted the copies against its limit
on forged files. 500 rows times 500 captures were over that limit, and the error failed the whole command.

**Fix.** The limit counts what is read from the file. The list asks for each record once. A record that is really too long leaves only its own exceptions open.

**Test.** `test_a_hold_with_hundreds_of_captures_and_rows_hides_no_exception`.
