# One bad listing had the archiver delete files that its manifest listed

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Found by** an independent test that tried what S3's own documents warn of: `testing/regressions/outside/one_failed_listing_has_the_archiver_delete_its_data.py`.

**How it showed.** One listing of `_commits/`, just after the commit of a merge, got status 200 with an `InternalError`. Ten seconds later the merged run was gone, and the next term removed the runs that it was made of. About 70 archived changes were in no file.

**Cause.** Three mistakes in a row. The S3 library reads any XML as a listing without files. `Commits::create` said "not known to have succeeded", and its caller heard "failed". And a writer whose commit had failed removed its new files at once.

**Fix.** A file is removed only when a manifest is seen not to list it: by the writer whose commit dropped it, or by a later term's sweep. A commit now has three outcomes, and counts as made only on something seen: the commit before it is still there.
Commits are removed in order, so that proves that its number was never used before. A listing of commits that does not end with a row of numbers is made again, and a writer also asks for the next number by name.
Repairs, expiry and notices list twice, since they too took an absence for a fact. A reply with status 200 that is no listing is an error, and is tried again.

Listing twice still believed a store that always hides one file. So neither a notice nor a file with lost changes now depends on being listed. Each notice is named in
`_notices/`, whose files are numbered in a row and never removed, so that the latest is found by asking for names. Repairs and expiry also take the published files'
names from [their digests](query-reads-a-damaged-published-file.md). Should a file and its digest both be hidden, it keeps its lost changes until a later repair, but
lookups leave them out and the query's count fails. A notice that an earlier release posts is still found only by listing.

**Rejected.** Naming the notices in the manifest would not last, as an archiver of 0.3 drops the field. Only counting an empty listing as doubt would have left the listing that is cut short. Checking the commit before by its checksum, with no listing, fails when two frozen writers wake together, and one builds on the other's stale commit.

**Test.** `no_failed_call_lost_reply_short_listing_freeze_or_kill_makes_the_files_differ_from_the_feed`, in `crates/archive/src/writer/tests/faulty_store.rs`, runs archivers, `expire` and losses from a seed, over a store that fails, loses replies and leaves
files out, with freezes inside any call. It fails at once with the old rules. Its seed 220 found that a short listing and a freeze could still make a starting archiver take the manifest for an old copy, so it now looks twice. Also `an_error_with_status_200_is_no_empty_listing`, and the two tests of `hidden_files.rs`.

**Cost.** One more read for each refresh and each commit, and two more listings and a read or two for a lookup that heeds notices. The files of a merge that lost a race stay until the next term.
