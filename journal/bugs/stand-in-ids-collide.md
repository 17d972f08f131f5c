# A gateway could make stand-in IDs collide

Severity: security. Status: fixed.

**How it showed.** A late reversal got another request's `nothing_to_reverse`, and a burst of colliding IDs stalled a shard for 4 s.

**Cause.** The stand-in was made with XXH3, which has no key and can be inverted.

**Fix.** It is made with the cluster's key. Logs in earlier backups replay with the old hash.

**Test.** `a_late_request_never_gets_the_answer_of_one_whose_id_has_the_same_unkeyed_hash`.

**Cost.** Two keyed hashes for each stand-in.
