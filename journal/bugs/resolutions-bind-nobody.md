# A resolved or dismissed event was posted anyway, or again

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

Independent tests of clearing and a review of the design found a dozen ways to it. In each, every command exited with 0.

| What happened | Script in `testing/regressions` |
| --- | --- |
| A run of `clear` that was under way, or a repeat over HTTP, posted a row that had been dismissed or posted elsewhere. | `leads/dismissed_row_is_posted_by_a_run_under_way.py`, `review/dismissed_row_is_posted.py`, `purchases/resolved_may_be_captured_row_is_posted_twice.py`, `leads/resolved_too_old_event_is_posted_again_by_its_repeat.py` |
| Two operators both posted one exception. | `purchases/two_operators_post_one_exception_twice.py` |
| After an expiry or a restore, `clear` no longer knew of a resolution. | `purchases/resolved_rows_are_posted_after_archive_expire.py`, `leads/restore_ahead_of_the_archive_posts_a_dismissed_row.py` |
| A choice stood although it had failed, was a repeat, or reversed nothing. | `purchases/clear_exits_0_after_a_failed_resolution.py`, `purchases/resolve_into_a_used_step_drops_the_row.py`, `purchases/resolved_partial_reversal_leaves_the_hold.py` |
| `--new` missed an open hold, or left one open, and a capture paid the row again. | `purchases/resolve_new_overlooks_a_plain_hold_that_the_archive_lacks.py`, `leads/resolution_redone_after_a_loss_leaves_an_earlier_hold_open.py` |
| The feed gave the account a balance of 0. | `clearing/resolve_writes_a_balance_of_zero_to_the_feed.py` |

**Cause.** The ledger kept a hash of the choice on the shard of the exception's key. The money is on the shard of its account, which never looked. So `resolve` was a transaction over two shards and an
archive, and nothing checked that what it had read still held. Only `clear` heeded a resolution, by what the archive had when the run began.

**Fix.** The archive may suggest, and only the account's shard decides. Under rules 9, one command (`crates/ledger/src/rules/resolving.rs`) sees that the event is neither applied nor resolved, applies the remedy and
keeps the choice. If the remedy is refused, is a repeat or changes nothing, it keeps nothing. The shard then answers that event `resolved`. The table goes by the event as the ledger sees it, so a row without a
currency is the row in the account's. The command brings the archive's records as a late request does, and the ledger makes the checks for `--new` and `--earlier` from its own holds.

A position has one record in the feed. So the remedy takes the command's place there, and the command's repeat adds the choice. The table is a part of each checkpoint, and moves with its accounts.

**An unknown card** has no account. Its dismissal stays under the exception's key, which `clear` and the edges read after the card's link. `resolve` reads the link after it has written the key, so one of the two sees the other.
A gateway that finds the card by itself does not read the key, and is bound only once a command has given the choice to the account's shard. [A later test found six holes in this](dismissal-of-an-unknown-card-is-missed.md).

**What release 0.3 stored.** No shard can see another's hashes. So finalizing, `clear`, `resolve` and `archive expire` give each such choice to its account's shard, and `clear` and `resolve` also ask for the hash itself. If the
archive had lost a choice before the upgrade, nothing names its event any more. `clear` still finds it by the row's key, but another sender can post that event until the ledger forgets its ID
(`clearing/expired_resolution_of_0_3_binds_only_clear.py`).
Before finalizing, `resolve` refuses whatever a repeat could undo.

Two ways could close that gap, since only the event leads to its hash, and the hash may be on any shard.

| Way | Result |
| --- | --- |
| Each sender reads the hash first | Built for the edges. The script held, but with one of two shards down, 7 of 12 reversals on the healthy one got `91`. Every cluster would pay that for ever, and Python and Rust would still not read it. It was taken out. |
| Copy every hash to every shard | Not built. No request lists the hashes, and after `resolve --earlier` there may be millions, for which each shard would need memory for good. |

Refusing to finalize while the ledger has a hash that the archive lacks would not do either. Only the row's file can name its event, so a cluster without that file could never finalize.

Rules 10 close the gap in a third way, with [a fence by time](../decisions/one-reference-is-posted-once.md#the-fence). `clear` reads no hashes any more.

**Rejected.**

- A longer list of reasons that may pass. That was tried in two earlier rounds, and does nothing for a dismissal.
- Sparing resolutions from `archive expire`. A restore loses them too.
- Keeping the choice in the purchase's record. The ledger forgets that, and the archive may lack it.
- A row among the accounts, as for a card. Its number would choose its shard.

**Wrong guesses.** We first kept the old check for `--new`, that the hold has had its final row. The model showed that the row's own capture may have come before that one. So `--new` is also refused beside any capture that has no row.
It also showed a command whose repeat was `too_old`, because its own remedy had ended the hold that had the record. So the event's mark is read before the record is demanded.

**Tests.** `no_order_of_operators_senders_and_archives_posts_an_exception_twice_or_against_its_choice` searches the races on the real ledger. `crates/ledger/tests/ledger/resolutions.rs` has the table and the
checks. `test_a_resolved_row_is_posted_by_no_sender_once_its_cause_has_passed`, `test_a_second_shipment_is_not_dropped_when_it_is_given_a_used_step` and
`clearing/choices_of_0_3_bind_every_sender_after_a_migration.py` use the programs.

**Cost.** Version 16 has a new request, a new outcome, a new detail in the feed and a new part of a checkpoint. A resolution takes 256 bytes of `account_memory`, where it took 80. A split copies the table
once, and each event takes one look in it. `clear` makes one more read for each row, and one for each card key. So does an edge for an advice or a reversal by card, which adds a round trip. None of this was timed.
