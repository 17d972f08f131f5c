# A member that was being cut off said that no spare had room

Severity: false report. Status: fixed.

**How it showed.** `clockwork-sim --seed 800346 --spares true` at `5663576`. A replica warned that its peer stayed away and could not be replaced, when that peer already served in the next epoch.

**Cause.** A member stays open until the arbiter has answered it. Meanwhile it took the silence of the spares for a lack of room.

**Fix.** A member gives that warning only while it hears every other member, and has no sign of a later epoch.

**Test.** The scenario `cut-off-member-says-that-no-spare-has-room`.

**Cost.** A true warning waits until the epoch is whole.
