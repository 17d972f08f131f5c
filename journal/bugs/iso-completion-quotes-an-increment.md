# A completion left its hold standing if the increment that it quoted was declined, late or forgotten

Severity: wrong money. Status: fixed.

**How it showed.** The 0220 was debited once, but the hold stayed until it expired.

**Cause.** Only the stored approval of an increment led to its hold.

**Fix.** A declined increment leads there too. An end that finds nothing waits under the increment's ID, and the increment or its advice then ends the hold that it names.
A hold keeps the name of its latest increment. Partial completions are taken off in the same ways.

**Test.** `a_completion_that_overtakes_the_increment_which_it_quotes`, `an_instalment_that_overtakes_the_increment_which_it_quotes` and
`a_completion_finds_its_hold_by_the_latest_increment_when_all_names_are_forgotten`.

**Cost.** One more request for a completion that finds no hold, and for an increment that was reversed first. A hold takes eight more bytes.
[An increment that is lost for good](iso-completion-quotes-a-lost-increment.md) still leads nowhere.
