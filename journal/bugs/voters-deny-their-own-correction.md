# Voters that are set right by 10 to 12 s stop a shard that restarts

Severity: stall. Status: fixed. Date: 2027-01-09.

**Who found it.** The simulator, with seeds 77001985 and 77002186 at 8a37d734.

**How it showed.** Only the voters' clocks were 11 or 13 s behind, and were then set right. Replicas that had all just restarted refused requests, as "every monotonic clock" was that far behind. Such a wait lasts five minutes, or until `recover accept-time`.

**Cause.** A voter that starts with an old clock takes its correction for a leap. Replicas that have just started go by the voters, unless their log is over 12 s beyond the voters' count. But a leap begins at 10 s, so a count between the two is believed although the log contradicts it. At 14 s the scenario passes.

**Fix.** None was built. The count could be raised to the log's time, but the log may lead a count by 10 s with that count's own leave, so each restart would then let a false leap of 10 s through. That needs the model of Rule 5.

**Tests.** The scenario `rule-5-voters-deny-their-own-correction` is expected to fail.

**Fixed at the root.** Since version 17, [slots no longer tell the date](../decisions/slots-and-the-calendar.md). Voters deny nothing. The scenario `rule-5-voters-deny-their-own-correction` holds. A cluster keeps the old behaviour until its upgrade is finalized, and a shard [until its first entry after that](finalized-shard-restarts-before-its-first-entry.md).
