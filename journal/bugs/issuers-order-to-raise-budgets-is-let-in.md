# An issuer's order to raise the budgets was not forbidden

Severity: security. Status: fixed.

**How it showed.** An issuer sent kind 63, which only an operator may give. It was refused as `overloaded`, and not as `forbidden`. By reading, beside other requests it would have been put in the log. The ledger calls it
`invalid` there, so no budget was raised.

**Cause.** A router adds the author to a request before it looks at the role, and that sets a bit in the kind. The rule for issuers, and a replica's for routers, compared the whole byte.

**Fix.** Both compare the kind without its added bits.

**Test.** `no_role_may_raise_the_budgets_whatever_is_added_to_the_kind` in `tls`.

**Cost.** None.
