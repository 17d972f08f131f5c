# A forged run ends the process that reads it

Severity: security. Status: open.

**How it shows.** Somebody who can write the archive changes one byte of a run, and gives it the right checksums. A lookup in it panics, which in a release ends the edge, the command or the Python
process. Of 22,400 such changes to a run of 40 rows, 314 made a lookup panic, at seven places. Damage cannot do this, as its checksums are wrong. Such a writer can already have money given back.

**Cause.** The Parquet library trusts a file's page index and its pages, and a release is built with `panic = "abort"`.

**What was considered.** Checking the footer and the index first would leave the panics in the library's decoders of pages. Catching panics would need every process to be built to unwind, and would
still leave a forged size that exhausts the memory. A fix needs a reader of our own, or runs read in another process. Neither was built.

**Test.** `a_forged_page_is_an_error` in `archive/src/table/forgeries.rs`, which is expected to fail.
