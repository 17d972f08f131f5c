# A forged run ended the process that read it

Severity: security. Status: fixed.

**How it showed.** Somebody who can write the archive changed one byte of a run, and gave it the right checksums. A lookup in it panicked, which in a release ends the edge, the command or the Python
process. Of 22,400 such changes to a run of 40 rows, 314 made a lookup panic, at seven places. By reading, a forged size, count or list of pages could also take all the memory, and a forged manifest could overflow a number.

**Cause.** The Parquet library trusts a file's page index and its pages, and a release is built with `panic = "abort"`. Nothing bounded what a file could claim.

**Fix.** The library only writes. Runs are read by our own code (`archive/src/table/{thrift,metadata,page}.rs`), which knows just the encodings that the writer uses, and takes no size on trust.
A footer, a fetch, a page, a row group, the manifest and its pages each have a bound, and so has the number of changes that a lookup, `clear` or the archiver keeps. A walk reads no page twice.

Checking a file before the library sees it would have needed the same decoders twice over. Catching panics would have left the memory unbounded. Signed runs would need a key at every reader, and no earlier archive has them.

**Test.** `table/forgeries.rs` forges each byte of a run in five ways, and reads back what the library has written. `writer/forgeries.rs` has the manifest's cases.

**Cost.** About 400 lines of decoder. The format is as before, but a writer that uses another encoding must first teach it to the reader. A lookup fails if one account has over 65,536 changes under one ID or name.
The archiver reads back no file of over twice its `--file-records`, or 4 million changes if that is more.
