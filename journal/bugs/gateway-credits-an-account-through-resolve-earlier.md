# A gateway's key had any account credited through `resolve --earlier`

Severity: security. Status: fixed. Date: 2027-01-09.

An independent test of clearing found it (`testing/regressions/purchases/gateway_credits_an_account_through_resolve_earlier.py`). A gateway noted a pending refund of 1, and recorded an exception that
described a refund's row of 1,000,000 with the reason `before_upgrade`. The operator's next `resolve --earlier` credited it, in a cluster that had never been migrated.

**Cause.** An exception moves no money, so anybody could record any. But `resolve` later applies what the exception says with an issuer's key, and it believed the reason.
The latest copy also replaced the earlier ones, so a gateway could change the reason or the merchant of an issuer's exception.

**Fix.** Recording an exception takes the permission of its event. Routers and edges check that, so it needs no finalizing. The one reason that a gateway may still give for a
row or a refund is `forbidden`, because the network has moved that money and somebody must hear of it. The list names that exception's author, it replaces no other copy, and no rule settles it.
`resolve` does not turn a pending refund's advice into a credit, and `--earlier` credits no more than was pending before the migration. Only [the ledger](resolutions-bind-nobody.md) can check that, so
an exception that release 0.3 let a gateway record is harmless too, and no refund is credited by rule before finalizing.

**Rejected.** Checking the author in `resolve`: the feed has a name, and a name does not show its role.

**Tests.** `a_gateway_may_record_only_what_it_may_send_or_that_it_was_forbidden`, `test_a_gateways_copy_of_an_exception_names_its_author_and_replaces_no_other` and
`test_an_edge_with_a_gateways_role_still_reports_a_refund_that_it_cannot_read`.

**Cost.** A refund's advice that an edge with a gateway's role cannot read now gets `58`, where it got `30`.
