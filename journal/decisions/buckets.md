# What may a writer assume of a bucket or a shared folder?

**Answer.** Only that a file can be created if its name is free, read, listed and deleted. No reply to such a creation is believed until the file has been read back, and every call is repeated after any error that is not known to last.
Decided on 2027-01-08, and it stands.

## The problem

The archiver published a file by renaming it, and kept other writers out of a folder with `flock`. Four faults came of that, each shown on real processes:

| Fault | Cause |
| --- | --- |
| The only copy of a file was deleted. | S3 sends the status of a copy before it copies, and may then give up. The client took the `200` for success, and deleted the source. |
| An archiver could never start again on SeaweedFS. | Repeating a rename whose source is gone gives 400 there, and 404 on S3. |
| Two archivers on two mounts of one folder published 179 rows for 100 payments. | Linux hands a directory's `flock` to no file server. |
| The archiver ended on a store without the call that deletes many objects. | The client used that call for a single file too. |

An earlier fix, for [a 409 on a copy](../bugs/s3-conflict-loses-an-archive-file.md), had added that one status to a list of errors to repeat. That was the wrong lesson: the list can never be whole.

## Options

| Option | Why, or why not |
| --- | --- |
| Check the copy's reply more closely, and accept 400 for a missing source | It mends two cases, and leaves a delete that rests on a reply. |
| Lock a file instead of the directory | NFS passes that lock on, but FUSE mounts and `nolock` do not, and a bucket has no locks. A frozen holder also keeps it. |
| Create immutable files, each only if its name is free (chosen) | A hard link in a folder and `If-None-Match` in a bucket are both decided by the server, for all hosts. Nothing is deleted on the word of a reply. |

## What was built

- `Place::create` says whether the name now has these very bytes. So it is safe to repeat after a lost reply. A file system without links gets a rename that refuses to replace.
- Some stores ignore `If-None-Match`, as `rclone serve s3` does. An archiver tries that on a file of its own at its start, and refuses such a store.
- The client's own retries are off. They left out a conditional write whose connection broke, 400 `RequestTimeout`, 409, and a reply that breaks off. One loop now makes up to 12 tries in about 10 s, for any error but a missing bucket or a lack of permission.
  The cost is that a lasting error with status 400 or 501 is reported only after those 10 s.
- Reading back doubles the traffic of whatever is created in a bucket. A backup's parts are written plainly: they are named by their hashes, and `backup --verify` reads them.

## The test

`testing/end_to_end/test_real_bucket.py` runs SeaweedFS 4.18 behind a relay that fails every third call of each kind, in nine ways in turn, and has neither copies nor bulk deletes. It takes backups, restores one, and kills an archiver each time
that it has published. Amazon's own S3 and real NFS were not tried.

    cargo xtask test real_bucket
