# An edge with no options let every local program credit any account

Severity: security. Status: fixed. Date: 2027-01-10.

**Who found it.** A review of the defaults.

**How it showed.** `clockwork edge --http 127.0.0.1:8080` took `holders/issuer.pem`, and without TLS every caller has the edge's role.

**Cause.** An edge asked for the greatest role that it can use, while every other command asks for the least that it needs.

**Fix.** It takes the gateway's certificate unless `--identity` or `CLOCKWORK_IDENTITY` names another, and `dev` names the issuer's. With `--tls` it demands a choice, since the gateway's certificate cannot serve.

We did not keep the old default for clusters with `allow_faults`. That setting gives a power to operators, and should give none to whoever has a shell. Refusing to start without a choice would have stopped payments that need no issuer.

**Tests.** `test_an_edge_lets_local_programs_credit_only_if_it_was_given_an_issuers_certificate`.

**Cost.** An edge that opens or credits accounts, uses the archive or speaks ISO 8583 needs the option. The unit in `deploy/` has always named a certificate.
