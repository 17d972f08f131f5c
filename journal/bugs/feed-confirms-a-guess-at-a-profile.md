# The feed let its readers test guesses at a profile

Severity: security. Status: fixed.

**How it showed.** A settlement key may not read profiles. But the `terms` of an `open` or a `write_profile` were a digest of the profile, made with nothing but the request's ID, which the feed also has. A reader
of the feed or of the archive could so find any part of a profile that has few values, such as a PIN, if it knew the rest.

**Cause.** An edge compares a late retry with the archive, and does not know the cluster's hash key.

**Fix.** Those terms are made with a key for each account, which comes from the hash key. The ledger gives it with the lineage, with which every late request begins, and which only an issuer may read.

**Test.** `the_feed_alone_confirms_no_guess_at_a_profile`, and `a_late_retry_with_another_lifetime_or_profile_is_a_conflict` for what must still work.

**Cost.** The answer to a read of the lineage is 16 bytes longer. What was archived earlier keeps its plain digests, and still settles late retries.
