# Three errors of a network that no ledger can see

Severity: wrong answer. Status: no fix is possible. Date: 2027-01-09.

**Who found it.** A review of the documents, which state all three as limits.

**How it shows.** Each takes an error of the card network. For each there is a sound history in which Clockwork gets the very same messages, and must act as it does. So no rule can be right in both.

| The error | What happens | The sound history that looks the same |
| --- | --- | --- |
| A reversal is lost for ever. | Its debit stays. | The sale stands, and its row is late. |
| One payment gets two life-cycle IDs. | It is posted twice. | The cardholder has bought the same thing twice. |
| Two purchases get one ID. | A reversal or a later step of one is taken for the other's. | It is the other's. A reversal need not repeat its original's trace number or terminal. |

| Option | Why not |
| --- | --- |
| Give a debit back if no row comes in time | The cardholder could spend money that the row then takes again, as arrears. |
| Match messages by trace number, terminal, time and amount | Release 0.1 did. [It dropped true payments and posted others twice](../decisions/purchases.md), in networks that had made no error. |

**What is done.** The error is seen once the rows have come. `exceptions --unconfirmed` lists a debit that no row has confirmed, and a row for 0 cancels it. Two messages or rows that differ under one ID and step make an exception.

**Test.** The model in `testing/purchases` demands, also for one ID with two purchases, that any difference from the network's books is listed once every row has come.

They are now among [the stated assumptions](../../docs/operating/clearing.md#assumptions), with a fourth: a row with a life-cycle ID that names the wrong account looks just like an offline sale there.
