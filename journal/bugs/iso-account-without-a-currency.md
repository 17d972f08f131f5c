# An account without a currency takes any at face value

> Closed on 2027-01-08 by [the life-cycle ID](../decisions/purchases.md). `test_an_account_without_a_currency_takes_no_message_until_it_has_one` in `testing/end_to_end/test_ambiguities.py` shows it.

Severity: wrong money. Status: closed.

**How it shows.** Messages in euros and in yen are both debited from such an account, one minor unit for one.

**Proof that no fix is possible.** An account is opened with 10,000 and no currency, and a 0200 for 2,000 yen arrives. In one history the issuer keeps the account in yen, and in the other in euros. The requests are the same, and only the first may be
debited. To adopt the first currency would be wrong in the second. To refuse would stop every account that was opened so, since nearly every message has field 49. `set_currency` ends the doubt for an account.

Nor does a second currency settle it. After a debit in euros, the message in yen is wrong in the second history, but it is the right one in the first, where to refuse it and all that follow would stop the account
for the sake of one wrong debit. No other field of a message says what the account is kept in.

**Test.** `an_account_without_a_currency_does_not_add_yen_to_euros`, in `crates/edge/src/iso8583/purchase_tests/open_bugs.rs`, is expected to fail.
