# A refund that the network declined stayed credited

Severity: wrong money. Status: fixed.

**How it showed.** The declined advice and the reversal of a 0200 refund both got `12`.

**Cause.** No request could take a credit back.

**Fix.** `reverse_refund` does, into arrears if need be, and has a credit that comes later declined. It needs an issuer's role. `reverse` still has no effect on a credit.

**Test.** `every_order::a_refund_that_is_asked_for_with_its_advice_and_its_reversal`.

**Cost.** A new kind in the feed. A partial reversal of a refund is still refused.
