# After a leap of all wall clocks, payments wait for a standby's heartbeat

Severity: stall of up to 100 ms. Status: fixed. Date: 2027-01-10.

**Who found it.** The simulator, with seed 64000936 of the profile `leaps` at c5f533d6. It was the only one of its kind in about 1,600 seeds, among the failures of [a wrong check](check-blames-a-wall-clock-for-a-dead-connection.md).

**How it showed.** Every wall clock leapt eight days ahead, and a request waited 100.5 ms, where the check allows 200 slots. That seed's slots are 0.5 ms. With the default of 1 ms the same wait passes the check. No request was refused.

**Cause.** A replica whose own clock has leapt closes no slot until most machines bear it out, or a fresh reading speaks against it. Here three of six machines are standbys, which report every 100 ms.
The voters answer at once, and two of them run on those machines. But `WallTime::by_machine` takes a machine's first word, which is the standby's older one. So the fresh readings neither move the majority nor contradict the doubt.

The script shows what it takes. With eight seeds each, a payment misses 50 ms with all of them, and 110 ms with none. None misses 50 ms without the leap, without spares, or with the voters on machines of their own.

**Fix.** A machine's time is its newest word. We expected that to be enough, and the scenario still failed. A call ends with its quorum, which may be just the voters beside the replicas, and the next call came after 500 ms.
So a replica in doubt now asks again every 10 ms, for the 100 ms after which the standbys have spoken anyway.

**Tests.** The scenario `leap-waits-for-a-standbys-heartbeat`.

**Cost.** Up to ten more reads of the voters for each replica whose own clock leaps.
