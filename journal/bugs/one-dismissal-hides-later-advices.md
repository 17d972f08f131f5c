# Dismissing one unreadable advice hid the later ones

Severity: wrong money. Status: fixed on 2027-01-08.

**How it showed.** Garbled 0220s for 100 and 200 were listed as two copies of one exception. After that was dismissed, a third for 9,000 was never listed.
The same happened to a kiosk's advices without an ID, which had one trace number and one price. And a 0222 or a 1220 got `12` and no exception at all.

**Cause.** Exceptions are named by their content, and a resolution is for good. No field of a garbled message is kept, since any may hold the card's number, so all those of one account had one name.

**Options for a garbled message.**

| Option | |
| --- | --- |
| Hash its bytes. | The hash could be searched for the card's number. |
| List every copy by itself. | A switch that repeats an advice would flood the list. |
| **Hash them with a secret that the edge draws and keeps nowhere.** | Exact copies at one edge are listed once, and others separately. |

**Fix.** That, and a message without an ID has its transmission time in its note. Its repeat with a new time is thus listed again. Both can be resolved to one purchase and step, where they count once.
An advice of any version or origin becomes an exception.

**Test.** `test_dismissing_an_advice_that_was_not_understood_hides_no_other`.
