# `archive expire` failed for good once a published file had been taken away

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the archive read it in the code, and a unit test then showed it.

**How it showed.** The guide allows taking published files away. If the time given to `expire` lay within such a file, every run ended with "is missing" and
removed none of the earlier days' files.

**Cause.** `expire` read that file to count what was left of it, and went on until no entry of the manifest began before its time.

**Fix.** The entry of an absent file stays as it is, and `expire` goes on until it can change no entry. Moving the entry's start to that time would have been
simpler, but lookups would then not sift the file if it came back.

**Tests.** `an_expiry_does_without_a_published_file_that_was_taken_away`, in `crates/archive/src/writer/tests/writing.rs`.

**Cost.** None. A file that is put back has its expired changes until `expire` runs again. Lookups leave them out.
