# A flood that went from router to router starved a steady gateway

Severity: security. Status: fixed.

**How it showed.** In the model of `id_share/tests.rs`, a gateway had long been sending a fiftieth of what `id_memory` holds. One key then flooded through 16 routers, one after another. The gateway got 3,363 of
its 16,000 IDs in, nearly all of them before the flood.

**Cause.** Each router counts alone, so at the next one the flood had sent less than the honest gateway. It took what the first router had left free, and then what the gateway's old IDs freed.

**Fix.** A sender that keeps its pace may draw on half of the reserve, which a growing one cannot reach. Its pace is the lesser of its last two periods, and it may exceed that by a quarter. That holds only up to a rate
with which a holder would fill half of the memory through all routers, so that a flood cannot keep the memory by keeping its pace.

**Test.** `a_flood_that_roams_among_routers_takes_nothing_from_a_holder_that_keeps_its_pace`.

**Cost.** Newcomers may find only half of the reserve. Others needed [a fix of their own](roaming-flood-starves-a-new-gateway.md).
