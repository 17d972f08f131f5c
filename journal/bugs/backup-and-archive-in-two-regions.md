# The backup and the archive could not be in two regions

Severity: a stop. Status: fixed. Date: 2027-01-10.

**Who found it.** An independent test of [the continuous backup](../decisions/continuous-backup.md), on real processes.

**How it showed.** With the archive's bucket in one region and the backup's in another, step 4 of a restore failed with either `AWS_REGION`.

**Cause.** One environment gave the region of every place.

**Fix.** A refusal from S3 names the bucket's region in `x-amz-bucket-region`. Each place signs its later calls for that region, so no setting is needed. The endpoint and the keys are still the same for all places.

**Test.** `backup/backup_and_archive_cannot_be_in_two_regions.py`, against a bucket that refuses as S3 does. It has not met Amazon's own service.
