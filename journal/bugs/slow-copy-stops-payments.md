# A joiner throttled its shard to nothing

Severity: stall. Status: fixed.

**How it showed.** While one replica copied slowly, the share of payments decided in time fell to 0%, although the other replica and a witness were
sound.

**Cause.** Sequencers halved their frames without limit, for the log that was kept for the joiner and at the joiner's own request.

**Fix.** A joiner's throttle is told from a member's, and may only delay requests. Once one has waited 500 ms the sequencer ignores joiners for 15 s.
A lone member, whose answers are on one disk, lets requests wait 1.5 s and then frames a batch in every slot.

**Test.** The scenario `slow-copy-stops-payments`.

**Cost.** A joiner could no longer outlast its source's log, until [joiner-never-catches-up](joiner-never-catches-up.md) was fixed.

**What failed.** With 0.5, 0.75 or 1 s for a lone member too, the joiner of `copy-outlasts-its-sources-log` did not get in with every seed. With 1.5 s it does only
because the throttle now rises in larger steps, and a lone member spaces its frames twice as far.
