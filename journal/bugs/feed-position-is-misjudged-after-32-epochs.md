# A position was misjudged once its epoch was no longer listed

Severity: wrong answer. Status: fixed.

**How it showed.** After 32 epochs of one shard, `feed --after` refused the `position` of a record that `feed` had just written, and told the reader to undo changes that had never been lost. It was enough that the record
was another shard's, and lay between two epochs of the first. And a position after an accepted loss, which was refused until then, passed again.

**Cause.** A configuration lists how its last 32 epochs ended. A reader took every older change of epoch for a loss, and knew of no loss outside those slots.

**Fix.** A configuration keeps the first accepted loss that drops out of its list. So a shard that has never accepted one says so, and one that has goes on refusing a position alone after it.

**Test.** `a_position_is_judged_alike_however_many_epochs_ago_a_loss_was_accepted`, on real processes, and `the_first_accepted_loss_is_remembered_when_its_epoch_is_no_longer_listed`.

**Cost.** A configuration has one more field. After an accepted loss, the JSON's `position` stays the bookmark until the cluster is next restored.
