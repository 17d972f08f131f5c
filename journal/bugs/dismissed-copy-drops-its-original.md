# Dismissing a row's copy on another unknown card drops the original

Severity: wrong answer. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of [an earlier fix](final-rows-did-not-show-their-names.md). Release 0.3 posts the original.

**How it showed.** Two files had the same `partial` row with a reference, each on a card that was not linked. Both were listed, and one was dismissed as the copy. Once both cards were linked to one account, the other was `resolved` too.
Nothing was paid, `clear` exited with 0, and `resolve` could not post it. A row with a step does the same. The original is posted if the dismissed row's card stays unlinked.

**Cause.** The two rows are two exceptions, since an exception's key covers its unknown card, but they are one event. A link gives the card's dismissal to the account, whose shard refuses the event on any card. Release 0.3 kept a dismissal only under its key, so it [bound no other sender](resolutions-bind-nobody.md).

**Earlier attempts.** Counting a part's copies across cards has fixed this within one file, but [a row's identity comes from its file alone](../decisions/rows-without-a-step.md), so that cannot reach a second file. These were weighed by reading the code, and the last was built later.

| Option | Obstacle |
| --- | --- |
| Put the card in the row's digest | Each corrected or replaced card makes an exception, and a row with a step would no longer be the event that it is under release 0.3. |
| Refuse the dismissal while the same event is open under another key | If neither card is ever linked, neither can leave the list. It also misses an original that comes after the dismissal. |
| Withhold the dismissal from the account while its twin is open | Edges and `card link` hand dismissals over from the card's shard, which knows nothing of the twin. |
| Have the account keep that a dismissal came from a card, and answer `id_conflict` where it now answers `resolved` | This looks right, since a person could then post the original. It changes the stored choice, the command that keeps it, and what a sender that names the account is told. It needs a seeded test that draws such copies. |

**Fix.** A dismissal is about the event on the card that its exception names. The command and the stored choice now have that card. An event does not tell its account by which card it came, so the account answers `id_conflict`, and a person can post it.
`clear` and the edges know the card, and still say `resolved` for the dismissed one.

Reading the code showed two more orders with the same loss. If the copy was dismissed after its card had been linked, the choice went straight to the account; it now has the card too. If the copy named the account, and the original waited for its card,
the original was closed with it. `resolve` now refuses that dismissal until the other has been dealt with. Unlike the second option above, that cannot block both.

| Also rejected | Why |
| --- | --- |
| Never tell the account | It deletes the most code, but a gateway that finds cards by itself would post a dismissed advice's repeat. |
| Tell every shard at once, so that links need do nothing | Each corrected card number would make a second exception, and a dismissal would need every shard. [It was built later](dismissal-of-an-unknown-card-is-missed.md), beside the links. |

**Tests.** `clearing/dismissed_copy_from_another_file_drops_its_original.py`, `test_the_dismissal_of_a_copy_on_another_card_leaves_its_original_to_a_person`, `test_a_copy_that_names_the_account_is_not_dismissed_while_its_original_waits_for_its_card` and
`an_event_that_was_dismissed_on_one_card_is_left_to_a_person_when_it_comes_another_way`. The seeded histories of `clear` had excused any payment of which some version was dismissed, and now demand that it was dismissed on the row's card.

**Cost.** Version 16's command and stored choice have eight more bytes. A sender that names the account makes a second exception of an event that was dismissed on a card. Each event takes one more look in the table of choices.
