# An edge trusted its memory of a file that had been written anew

Severity: wrong money. Status: fixed.

**How it showed.** The archive was written again from the feed. An edge ruled an account out by the old footer, and a late retry was debited again.

**Cause.** Footers were kept by name, and published names recur.

**Fix.** A footer is kept together with what the manifest said of its file, and counts only while that is the same.

**Test.** `a_lookup_does_not_go_by_its_memory_of_a_file_that_has_been_written_anew`.

**Cost.** None.
