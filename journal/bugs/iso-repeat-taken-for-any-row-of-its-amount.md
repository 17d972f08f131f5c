# The repeat of a lost sale was refused for any old row of its amount

Severity: wrong answer. Status: fixed.

**How it showed.** A card had a row for a fare whose message was lost. For half a year, the repeat of any lost message of that amount got `94`.

**Cause.** The archive compared only the amounts.

**Fix.** It passes over a row with another retrieval number.

**Test.** `test_the_repeat_of_a_lost_sale_is_posted_although_a_forgotten_row_with_another_retrieval_number_had_its_amount`.
