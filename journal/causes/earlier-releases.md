# A new release changed the meaning of what an old one had stored

**Cause.** Parsers, digests and rules that decide an old entry were shared with new ones. A migration also left out state that seemed to serve only an old feature, and old purchases lacked what the new rules need.

**What holds now.** Each entry names its rules, and new ones begin at one position of the log. The released formats have samples and a frozen reader. [Purchases from before an upgrade](../../docs/operating/upgrading.md) become exceptions where they are in doubt.

## The bugs

- [A cluster file with short slots and its own `hung_after` was refused](../bugs/short-slots-outgrow-hung-after.md)
- [A purchase that spanned an upgrade from e3b3163 was posted twice](../bugs/purchase-across-an-upgrade-is-posted-twice.md)
- [A purchase that was under way at a migration from 0.1 can be settled wrongly](../bugs/doubt-about-purchases-under-way-at-a-migration.md)
- [A rebuild could take the version in use back](../bugs/rebuild-takes-the-version-back.md)
- [A request that an earlier release had refused would have been carried out on replay](../bugs/earlier-logs-with-the-new-flags.md)
- [A restore that merged migrated shards had a purchase posted twice](../bugs/restore-moves-purchases-to-before-the-migration.md)
- [A router that had missed the finalizing called sound payments invalid](../bugs/router-that-missed-finalizing-says-invalid.md)
- [A router that slept through finalizing can still call a retry `invalid`](../bugs/resumed-router-still-calls-a-retry-invalid.md)
- [After a migration, plain requests missed what the old release had posted](../bugs/plain-requests-miss-what-the-old-release-posted.md)
- [After a migration, the retry of a debited payment was an `id_conflict`](../bugs/retry-after-a-migration-is-a-conflict.md)
- [An upgraded cluster still forgot its revocations](../bugs/upgraded-cluster-forgets-revocations.md)
- [Finalizing gave an old reversal a new meaning](../bugs/finalizing-ends-a-hold-after-an-old-reversal.md)
- [Finalizing stopped every old edge that the cluster file did not list](../bugs/finalizing-stops-unlisted-edges.md)
- [One posting of a gateway made `clear` refuse a whole file](../bugs/gateway-posting-refuses-a-whole-file.md)
- [Releases 0.2 and 0.3 decided one entry differently](../bugs/releases-decide-one-entry-differently.md)
- [Some purchases that span an upgrade from e3b3163 are posted twice](../bugs/postings-from-before-an-upgrade-are-not-known.md)
- [The documented way back from a finalized upgrade stopped the archive](../bugs/going-back-after-finalizing-stops-the-archive.md)
- [`import` doubted rows that the last release had opened](../bugs/import-doubts-the-rows-of-a-released-bookmark.md)
- [`resolve --earlier` dismissed a true second shipment](../bugs/second-shipment-after-a-migration-is-dismissed.md)
