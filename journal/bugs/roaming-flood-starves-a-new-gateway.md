# A flood that goes from router to router starves a gateway that is new or large

Severity: security. Status: open.

**How it shows.** One key fills the memory for IDs through one router, and goes on at the next. Another gateway then gets only its share of the reserve, and its other new requests are refused as `overloaded`, if it has used its
router for less than two or three minutes. One that sends too much to count as [keeping its pace](roaming-flood-starves-a-steady-gateway.md) is not protected either. Retries are answered. It ends at most a retry window after the key is revoked,
or a minute more for IDs from the future.

**Cause.** Each router counts alone, and cannot tell a flood that has just come from an honest newcomer.

**What was tried.** Steady gateways are protected now. Shares that grow as a square root, to tell light senders apart, got a busy caller of an edge refused. A fix needs each holder's counts added up over all routers, which was not built.

**Test.** `a_flood_that_roams_among_routers_takes_nothing_from_a_holder_that_has_just_begun`, which is expected to fail.
