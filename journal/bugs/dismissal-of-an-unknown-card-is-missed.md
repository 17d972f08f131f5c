# The dismissal of an unknown card's event was missed, and looking for it needed every shard

Severity: wrong answer. Status: fixed in part. Date: 2027-01-09.

**Who found it.** An independent test of [the new resolutions](resolutions-bind-nobody.md).

**Cause.** Such a dismissal has no account whose shard could keep it. It is kept under a hash of the event, and each way from there to the account had a hole.

| How it showed | Fix | Script in `testing/regressions/found` |
| --- | --- | --- |
| With one shard down, about half of the other shard's reversals got `91`. The edge read each event's hash, which may be on any shard. | The card's own shard says whether it has dismissals, and only then does the edge read hashes. | `dead_shard_refuses_reversals_of_the_healthy_ones.py` |
| An edge posted a row that 0.3 had dismissed. | It reads that release's hash too, and finalizing marks the card. | `edge_posts_a_row_that_was_dismissed_with_its_card.py --old` |
| An HTTP edge posted one after a change of the card key, as it has only the card's new ID. | `card link` and `card import` give the dismissal to the account. | The same, without `--old` |
| After `archive expire`, nothing gave the dismissal to the account. | `clear` does when it meets the row. | `expire_unbinds_the_dismissal_of_an_unknown_card.py` |
| An accepted loss took the one of two hashes that the edges read. | They read both, and `clear` and `resolve` mend a lost mark. | `loss_takes_half_of_a_cards_dismissal.py` |
| Before finalizing, `resolve` took a dismissal that no shard would heed. | It asks for finalizing, as for other such choices. | `unfinalized_resolve_dismisses_a_row_that_a_repeat_posts.py` |
| A sender that named the account posted the event just after the link. | The card's shard lists its dismissals. `card link`, `card import` and an edge give them to the account before they answer. | `account_takes_a_row_that_was_dismissed_with_its_card.py` |
| The same after a link from Python or Rust. | `link_card` itself does so before it answers. | `card_linked_from_python_leaves_its_dismissal_behind.py` |
| While the card stayed unknown, a repeat got `14`, and after `archive expire` it was listed again. | The card's shard answers the edge's exception with `resolved`. | None. `test_a_dismissed_advice_is_resolved_while_its_card_stays_unknown` shows it. |

**What remains.** A program that sends the bare request, such as a client of release 0.3, tells the account nothing. Nor does one that gives `link_card` only the new ID after a change of key. A sender that names the account can then post the event until the next `clear` or `resolve`,
as it can before the link. After an expiry or a change of key, that lasts until `clear` meets the row. `found/bare_link_leaves_its_dismissal_behind.py` shows it, and is expected to fail.

So is `found/dismissal_under_an_old_card_id_misses_an_edges_link.py`. There the key changes, an edge or a program links the card, and only then is its exception dismissed. `resolve` has only the old ID, and an HTTP edge only the new one, so that edge posts a repeat until `clear` or `card link` has had the number.
The link cannot tell that the old ID has an exception, since the ledger keeps none. A forwarding link for every card would let a leaked old key find the new cards' numbers, which is what a change of key is to prevent.

| Option for that | Why not |
| --- | --- |
| Keep the dismissal on every shard, by its purchase alone | A mistyped card number is the usual reason to dismiss. The corrected row would then be `resolved`, and never be posted. |
| Dismiss only once the card is linked | A stranger's card never is. |
| Have the link carry the dismissals | A link is one request to the card's shard, which any issuer's client may send, and no request spans two shards. |
| Decline a bare link of a card that has dismissals | A documented program could then not link that card at all. |

**Cost.** Such a dismissal takes 256 more bytes of `account_memory`, and leaves one more `resolve` in the feed, with a key of zeros. A link takes one more read for each card key. If those get no answer, its outcome is `unknown`.

**Tests.** `test_a_dismissal_follows_its_card_to_its_account`, `test_a_cards_account_takes_its_dismissals_without_the_archive`, and the scripts.
