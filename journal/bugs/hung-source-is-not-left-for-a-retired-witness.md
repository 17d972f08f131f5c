# A hung source was not left for a retired witness

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the fix for a copy from a hung disk](retired-replica-copies-from-a-hung-disk.md).

**How it showed.** A retired replica began to copy the only member, whose disk then hung. The shard served nothing for over a minute, although that replica's folder and two witnesses had everything.

**Cause.** The replica went back to its own files only for a witness that was a member. The one that continued its log was retired.

**Fix.** Any witness that the shard counts on will do: a member, a retired one, or one with a closed stretch.

**Tests.** The scenario `hung-source-is-not-left-for-a-retired-witness`, and `membership/hung_source_is_not_left_for_a_retired_witness.py`.

**Cost.** None.
