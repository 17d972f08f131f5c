# Purchases that shared a retrieval number ended and declined each other

Severity: wrong money. Status: fixed.

**How it showed.** A terminal gave all its purchases one field 37. A sale then ended the card's other holds, a completion ended those that advices had placed, an 0100 in the second of an offline sale got `05`, and for a week after one clearing row every 0200 got `94`.

**Cause.** [The fix for completions that quote nothing](iso-completion-with-its-holds-retrieval-number.md) took fields 37 and 42 alone for proof of one purchase.

**Fix.** A 0200 that quotes nothing is a sale of its own again: one that says that it was authorized, by field 38 or `06` in field 25, is refused without field 90. An 0220 is linked by field 37 only if it has paid exactly what those holds have, says that it was authorized, or has the approval code that we gave, of which a hold now keeps 16 bits.
One that quotes something unknown needs that code.
One that its quoted hold has covered ends no other. It never ends two approved 0100s, and declines only an 0100 with an earlier field 7.

**What was seen.** On 150 cards with four random purchases each, one field 37 and different amounts, the books or the answers of 107 were wrong before, and of none now.

**Test.** `an_approval_code_tells_the_holds_with_one_retrieval_number_apart`, `purchases_with_one_retrieval_number_leave_each_other_alone_in_any_order` and `a_sale_and_its_advice_leave_the_hold_and_the_row_of_another_purchase_with_their_retrieval_number`.

**Cost.** A completion that has only field 37 in common with its hold, and is a 0200 or has another amount, [quotes nothing](iso-message-that-quotes-nothing.md) again. [One case](iso-retrieval-number-used-again.md) is left.
