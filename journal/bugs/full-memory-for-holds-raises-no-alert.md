# Every card payment was declined, and no alert fired

Severity: operating. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test that followed the operator's manual.

**How it showed.** Holds had their quarter of `account_memory`. Each 0100 got `ledger_full`, while the gauges said that 27% was used.

**Cause.** The alert compared with the whole budget, no metric gave the part for holds, and `ledger_full` counted as an ordinary decline.

**Fix.** The gauge `holds_limit` gives that part, and `ClockworkAccountMemoryShort` fires at 90% of either limit. `ClockworkRequestsFailing` counts `ledger_full`.

**Tests.** A case in `deploy/alerts.test.yml`, and `manual/every_card_payment_is_declined_without_an_alert.py`, which has a real Prometheus.

**Cost.** None.
