# After a migration, plain requests missed what the old release had posted

> Closed on 2027-01-08.

Severity: wrong money. Status: closed.

**How it showed.** The manual warned of it, so it was staged: a cluster of the previous release with HTTP holds, a clearing file and ISO 8583 advices was killed and migrated. Each account began with 100.00.

| Before the cut | After it | Result |
| --- | --- | --- |
| A row of 42.00 ends a hold | `post` of 42.00 for that hold | 84.00 was taken. |
| A `partial` row of 30.00 | `capture` of 30.00 | Both were posted. |
| A refund's row of 20.00 | `post_refund` for it | 40.00 was credited. |
| A hold | `resolve --earlier` posts its row, and then comes a `post` or a `capture` | Both were posted. |
| A `partial` row of 30.00 | The final row of 30.00, and `resolve --earlier` | It was dismissed, and 30.00 was never taken. |
| A 0200 of 50.00, which an 0220 lowers to 30.00 | `reverse` | The account had 120.00. It had 80.00 if the advice had raised the debit, and nothing came back of a declined 0200 that an advice had posted. |

**Cause.** The migration left out the old ledger's cleared holds and follow-ups, as if they served only to match messages. They also guarded plain requests. And `resolve --earlier` took an equal sum for the same payment.

**Fix.** An account comes over with the latest time that its rows can have named, and an open hold with whether a row has taken from it. The ledger already had both for its own rows. A plain posting that may meet such a row
is refused as `before_upgrade`. The posting of `resolve --earlier` says that it stands for a row, leaves the same marks, and is refused unless its hold is still untouched. A debit that a message has changed comes over with what stands of it,
and a late reversal counts an advice for a declined debit. A row is dismissed by rule only if its purchase can have no second payment.

**Not chosen.** The first try rewrote such a debit as a posting of what stands, and the sample of format 8 showed that its retry then lost its first answer. Refusing every posting for an earlier hold that has ended needs no marks, but breaks issuers who never ran `clear`. Asking the archive would be exact, but the old files have no index by hold.

**Cost.** A posting for an earlier hold that has ended is refused also if the account's row was for another hold, of the same age or younger. Its own row then reaches a person.

**Test.** `crates/admin/src/migrate/under_way.rs` runs on a backup that the previous release wrote of these stories. `test_clearing.py` has the equal shipments.
