# An empty object in a bucket ended every archiver

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the archive's fixes.

**How it showed.** An unpublished run was cut to 0 bytes. Every archiver ended with status 416, although the feed had the run's changes.

**Cause.** A file is opened by asking for its last bytes, and an empty object satisfies no range. That refusal was taken for a failure of the bucket, which nothing mends.

**Fix.** After a refused range the object's size is asked for. An empty one reads as empty, as in a folder, and so counts as damaged.

**Tests.** `archive/empty_file_in_a_bucket_stops_every_archiver.py`, on a real S3 server.

**Cost.** One more call after a refused range.
