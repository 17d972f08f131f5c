# A witness that could not save its entries ended an epoch every 50 ms

Severity: stall. Status: fixed.

**How it showed.** In the simulator, with one replica down and an only spare whose disk had room for its log and little more. From the moment when that log was half full, the shard changed its epoch twenty times a second, and did not stay sealed to say why.

**Cause.** The witness [was unhealthy](witness-without-room-gives-up-its-entries.md) from half full on, as it begins to save then. Each epoch was sealed for that. A plan leaves out only a witness that says that it is full, so it named this one again.

**Fix.** The witness is unhealthy only from 85% on, like a full one, or when it hears members and none reaches back to its end. A plan then leaves it out. With no other spare the shard stays sealed, and `status` says why.

**Test.** The scenario `only-witness-has-no-room-to-save`.

**Cost.** Its alarm comes later. `ClockworkWitnessFilling` fires before it, at 70%.
