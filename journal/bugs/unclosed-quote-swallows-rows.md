# One unclosed quote swallowed the rest of a file

Severity: lost data. Status: fixed.

**How it showed.** `clear` posted 3 of 5,000 rows and exited with 0. `import --skip-errors` did likewise.

**Cause.** The CSV library takes all up to the next quote, or to the end, as one field.

**Fix.** A line break within a field is an error that names the line, whatever `--skip-errors` says.

**Test.** `bulk/records.rs`.

**Cost.** A note can no longer have a line break.
