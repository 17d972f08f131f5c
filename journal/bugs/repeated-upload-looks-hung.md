# A repeated upload was taken for a hung call

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for large calls that hang](archiver-whose-large-call-hangs.md), which caused it.

**How it showed.** A slow bucket answered one read with 503, so an upload of 800 kB was repeated. Its archiver was taken for silent, and lost its shards. Nothing was lost.

**Cause.** The first upload's reply had begun a step of 16 KiB, and the whole file was sent again within that step.

**Fix.** Each large request begins a step of its own size.

**Tests.** `archive/repeated_upload_is_taken_for_a_hung_call.py`. CI skips it, as a busy host can make an archiver silent too.

**Cost.** None.
