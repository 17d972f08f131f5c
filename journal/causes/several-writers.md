# A bucket has no locks and no transactions

**Cause.** A writer that has been replaced, or whose reply was lost, can still change files. A listing may be wrong, and a name may be used again. Code that was written as if for one local writer then removed or doubled another's work.

**What holds now.** A place [must honour conditional writes](../../docs/operating/backup.md#places), and a write of that kind decides each commit and each takeover.

## The bugs

- [A bucket's folder marker was a notice for ever](../bugs/folder-marker-is-a-notice.md)
- [A damaged run could not be written again once the file before it was taken away](../bugs/run-cannot-be-mended-without-its-neighbour.md)
- [A follower that is killed in its first write cannot start again](../bugs/killed-first-follower-cannot-start-again.md)
- [A lost reply to the manifest's write ended the archiver](../bugs/s3-lost-reply-ends-the-archiver.md)
- [A replaced archiver removed its successor's files](../bugs/s3-replaced-archiver-removes-files.md)
- [A writer that stalls just after its commit removes files that the archive lists](../bugs/commit-in-doubt-removes-listed-files.md)
- [An `archive expire` that was killed leaves the index of expired changes on the disk](../bugs/killed-expiry-leaves-files.md)
- [An archiver of another cluster ended the right one at each start](../bugs/archiver-of-another-cluster-takes-over.md)
- [An archiver that wakes from a freeze ends with an error, or brings back a file that has expired](../bugs/woken-archiver-ends-or-brings-back-a-file.md)
- [An edge trusted its memory of a file that had been written anew](../bugs/edge-trusts-a-replaced-archive-file.md)
- [One 409 from S3 took a file out of the archive](../bugs/s3-conflict-loses-an-archive-file.md)
- [One bad listing had the archiver delete files that its manifest listed](../bugs/one-bad-listing-deletes-listed-files.md)
- [The settlement query gave a short sum while changes expired](../bugs/settlement-query-beside-expire.md)
- [Two backups to one prefix both succeeded, and one or both were gone](../bugs/s3-two-backups-to-one-prefix.md)
- [Two copies of a file that began at once refused each other for good](../bugs/two-copies-block-each-other.md)
- [With an older manifest put back, the archiver published changes twice](../bugs/archive-repeats-after-an-older-manifest.md)
