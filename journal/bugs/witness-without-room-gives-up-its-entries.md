# A witness without room gave up the entries of a lost feed

Severity: lost data. Status: fixed.

**How it showed.** It was suspected from reading, and then staged in the simulator. One replica lost its feed, and only a witness's entries could make it again. The shard needed that witness's log while its disk was nearly full.
The feed kept a hole for good, although only one disk was harmed.

**Cause.** A witness that found no room to [save its entries](witness-is-called-while-the-copier-is-down.md) raised an alarm and dropped them, on the guess that the replicas had their changes.

**Fix.** It keeps them, and tries again once a second (Rule 18). [Once they are in its way](unsaved-witness-is-named-again-and-again.md) it is unhealthy, with the new reason `unsaved`, so another spare takes over if there is one. Otherwise the shard refuses requests, and the alarm says what to do.
A witness that restarts now finds what it has saved already, and needs no room to save that again.

**Tests.** The scenarios `called-witness-has-no-room-to-save` and `member-witness-has-no-room-to-save`, and `entries_that_were_saved_before_a_restart_need_no_room_again`.

**Cost.** A shard whose only spare has a full disk may stop where it used to go on. That lasts until the disk has room or the replicas have those changes. Reports and status replies have a new value.
