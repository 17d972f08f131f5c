# Dismissing a row's copy on another unknown card drops the original

Severity: wrong answer. Status: open. Date: 2027-01-09.

**Who found it.** An independent test of [an earlier fix](final-rows-did-not-show-their-names.md). Release 0.3 posts the original.

**How it showed.** Two files had the same `partial` row with a reference, each on a card that was not linked. Both were listed, and one was dismissed as the copy. Once both cards were linked to one account, the other was `resolved` too.
Nothing was paid, `clear` exited with 0, and `resolve` could not post it. A row with a step does the same. The original is posted if the dismissed row's card stays unlinked.

**Cause.** The two rows are two exceptions, since an exception's key covers its unknown card, but they are one event. A link gives the card's dismissal to the account, whose shard refuses the event on any card. Release 0.3 kept a dismissal only under its key, so it [bound no other sender](resolutions-bind-nobody.md).

**Fix.** There is none yet. Counting a part's copies across cards has fixed this within one file, but [a row's identity comes from its file alone](../decisions/rows-without-a-step.md), so that cannot reach a second file. These were weighed by reading the code, and none was built.

| Option | Obstacle |
| --- | --- |
| Put the card in the row's digest | Each corrected or replaced card makes an exception, and a row with a step would no longer be the event that it is under release 0.3. |
| Refuse the dismissal while the same event is open under another key | If neither card is ever linked, neither can leave the list. It also misses an original that comes after the dismissal. |
| Withhold the dismissal from the account while its twin is open | Edges and `card link` hand dismissals over from the card's shard, which knows nothing of the twin. |
| Have the account keep that a dismissal came from a card, and answer `id_conflict` where it now answers `resolved` | This looks right, since a person could then post the original. It changes the stored choice, the command that keeps it, and what a sender that names the account is told. It needs a seeded test that draws such copies. |

Until then, link the original's card and clear its file before dismissing the copy.

**Tests.** `found/dismissed_copy_from_another_file_drops_its_original.py` is expected to fail. With `--step` it uses a row that has a step.

**Cost.** Nothing has changed.
