# The dismissal of an unknown card's event was missed, and looking for it needed every shard

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [the new resolutions](resolutions-bind-nobody.md).

**Cause.** Such a dismissal has no account whose shard could keep it. It is kept under a hash of the event, and each way from there to the account had a hole.

| How it showed | Fix | Script in `testing/regressions` |
| --- | --- | --- |
| With one shard down, about half of the other shard's reversals got `91`. The edge read each event's hash, which may be on any shard. | The card's own shard says whether it has dismissals, and only then does the edge read hashes. | `dead_shard_refuses_reversals_of_the_healthy_ones.py` |
| An edge posted a row that 0.3 had dismissed. | It reads that release's hash too, and finalizing marks the card. | `edge_posts_a_row_that_was_dismissed_with_its_card.py --old` |
| An HTTP edge posted one after a change of the card key, as it has only the card's new ID. | `card link` and `card import` give the dismissal to the account. | The same, without `--old` |
| After `archive expire`, nothing gave the dismissal to the account. | `clear` does when it meets the row. | `expire_unbinds_the_dismissal_of_an_unknown_card.py` |
| An accepted loss took the one of two hashes that the edges read. | They read both, and `clear` and `resolve` mend a lost mark. | `loss_takes_half_of_a_cards_dismissal.py` |
| Before finalizing, `resolve` took a dismissal that no shard would heed. | It asks for finalizing, as for other such choices. | `unfinalized_resolve_dismisses_a_row_that_a_repeat_posts.py` |
| A sender that named the account posted the event just after the link. | The card's shard lists its dismissals. `card link`, `card import` and an edge give them to the account before they answer. | `account_takes_a_row_that_was_dismissed_with_its_card.py` |
| The same after a link from Python or Rust. | `link_card` itself does so before it answers. | `card_linked_from_python_leaves_its_dismissal_behind.py` |
| After a change of key, an ISO 8583 edge listed it again while its card stayed unknown. | It asks the card's other IDs first. | `iso_lists_a_dismissed_advice_again_after_a_change_of_key.py` |
| While the card stayed unknown, a repeat got `14`, and after `archive expire` it was listed again. | The card's shard answers the edge's exception with `resolved`. | None. `test_a_dismissed_advice_is_resolved_while_its_card_stays_unknown` shows it. |

**The last holes.** All that depended on somebody who knew both the card and its account. A bare link, such as that of a client of release 0.3, told the account nothing (`clearing/bare_link_leaves_its_dismissal_behind.py`).
Nor did anybody if the key changed, an edge or a program linked the card, and only then was its exception dismissed (`clearing/advice_dismissed_after_its_link_under_a_new_key_is_posted.py`, from an independent test of the edges).

Now every shard keeps such a dismissal for all its accounts, before `resolve` writes anything else. The event is then an `id_conflict` wherever it comes. A split gives it to both halves, and a restore to each new shard.
We had rejected this twice: first because a corrected row would have been `resolved`, which no longer holds, and then because it becomes a second exception. That is still so, and we now prefer it to a wrong posting.

That fix caused a double posting, which an independent test found within the hour. The corrected row was `id_conflict`, `clear` then posted a second version of it, and `resolve` took the person to know of that (`clearing/dismissed_wrong_card_lets_a_row_be_posted_twice.py`).
It also missed a row whose file had gained a line (`clearing/dismissed_row_in_a_longer_file_is_posted.py`). A row that was dismissed on a card now casts doubt on all its versions, on every account, so only a person posts any of them.

**What release 0.4 left.** An HTTP edge has only the card's new ID, and `resolve` only the old one. So after a change of key, a repeat there could be listed again with no sign that it had been dismissed.

**Under rules 10** only the table on every shard is left, and the cards, links and edges keep nothing. A repeat that does not come on the same unknown card is listed once more, and the list says that it was dismissed before. That is now the documented behaviour, since an account cannot tell a repeat from a corrected card. [One reference is posted once](../decisions/one-reference-is-posted-once.md) has the decision. `clearing/dismissal_under_an_old_card_id_misses_an_edges_link.py` shows it.

| Rejected | Why |
| --- | --- |
| Have every shard call the event `resolved` | A mistyped card number is the usual reason to dismiss. The corrected row would then never be posted. |
| Leave a forwarding link for every card that is linked under a newer key | A leaked old key would find the new cards' numbers. Hiding the link under the new key would still double each card's memory. |
| Tell each account that has got a card since the change of key | A reissue makes those millions. |
| Refuse the dismissal after a change of key until a command has had the number | An operator may not have an advice's number, and the exception would block `archive expire` for good. |
| Dismiss only once the card is linked | A stranger's card never is. |
| Have the link carry the dismissals | A link is one request to the card's shard, which any issuer's client may send, and no request spans two shards. |
| Decline a bare link of a card that has dismissals | A documented program could then not link that card at all. |

**Cost in release 0.4.** Such a dismissal takes 256 more bytes of `account_memory` with its card and on every shard, and leaves one more `resolve` in the feed, with a key of zeros. A link takes one more read for each card key. If those get no answer, its outcome is `unknown`.
Each event takes one more look in the table of choices. A row whose card is corrected only after its dismissal needs a person again.

**Tests.** `the_dismissal_of_an_unknown_card_is_a_conflict_on_every_account_after_a_split_and_a_restore`, `test_a_row_that_was_dismissed_on_a_card_that_stays_unknown_needs_a_person_on_any_shard`, `test_a_dismissal_follows_its_card_to_its_account`, `test_a_cards_account_takes_its_dismissals_without_the_archive`, and the scripts.

**Since release 0.5** [every new row has a step and a reference](../decisions/one-reference-is-posted-once.md), and some of these tests have gone with the code that named rows. Their stories are played with both columns in `testing/end_to_end/test_versions_of_rows.py`, and across an upgrade in `clearing/rows_and_choices_of_0_4_are_honoured_across_the_upgrade.py`.
