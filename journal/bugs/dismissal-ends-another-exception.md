# A dismissal ends another exception of its row

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of 0de3dcbb.

**How it showed.** Dismissing a copy dropped its original on an unknown card, with exit code 0, if an edge had sent the copy or it was an `id_conflict`. Release 0.3 has only the second case. After a change of key, an edge also listed a dismissed row again.
Looking for the same mistake found a row that two files had sent, one without its currency. It was listed twice, and one dismissal ended both.

**Cause.** The list went by exceptions' keys, and a shard goes by their events. A key also covers the currency as it was named, and an account, which for an unknown card is 0 from `clear` and the card's key from an edge.
`vet_dismissal` looked for a twin only if no repeat could apply the event, which has no bearing on what a person can post. And `event_by_card` has only the ID under which the card is linked.

**Fix.** A dismissal ends no other line of the list (`crates/admin/src/exceptions/twins.rs`). Exceptions that would end each other are one line, and `resolve` refuses to dismiss the key that is not shown. Where only one would end the other, its dismissal waits, whatever its reason, and before finalizing too.

Whoever finishes a link under a newer key shows the old ID's dismissals to the new one, under a key that only the edges read. A forwarding link now has the new ID too, so that `resolve` can do the same for a later dismissal.
[One order remains](dismissal-of-an-unknown-card-is-missed.md), in which nobody has both IDs.

| Rejected | Why |
| --- | --- |
| Give both senders' copies one key | The feed has the keys of release 0.3, and its choices are kept under them. It would not help with currencies. |
| Refuse to dismiss either twin while the other is open | Neither could leave the list. Refusing only the edge's loses the row if the file's is taken for the copy. |
| Dismiss only the key that was named | The card's mark goes by the event, so the account would still call the other resolved. |
| Dismiss the event under the new ID as well | A row may be listed under both IDs, and the old one dismissed as the copy. That would have been this bug again. |

**A lead that we left.** An `id_conflict` whose own step is free can be given another step, and a later advice of its own step is then posted too. That is the person's word that they are two payments, which they are if the network has used one ID twice. For `--new`, see [its own file](doubted-row-is-posted-beside-its-advice.md).

**Tests.** `clearing/dismissed_copy_from_an_edge_drops_the_files_row.py`, `clearing/dismissed_conflict_drops_its_original_on_an_unknown_card.py` and `clearing/edge_lists_a_dismissed_row_again_after_a_change_of_key.py`. In `test_exceptions.py`, the two tests that end in `is_one_exception`,
`test_an_edge_that_has_only_a_cards_new_id_heeds_a_dismissal_under_its_old_one` and `test_a_row_can_be_posted_although_its_copy_under_the_cards_old_id_is_dismissed`.

**Cost.** An edge makes one more read for an event of a card that has dismissals. After a change of key, such a dismissal takes 336 more bytes of `account_memory`, and a forwarded card two more links. A twin that differs in naming its currency may be listed once its line is resolved. The same choice then closes it, and moves nothing.

**Since release 0.5** [every new row has a step and a reference](../decisions/one-reference-is-posted-once.md), and some of these tests have gone with the code that named rows. Their stories are played with both columns in `testing/end_to_end/test_versions_of_rows.py`, and across an upgrade in `clearing/rows_and_choices_of_0_4_are_honoured_across_the_upgrade.py`.
