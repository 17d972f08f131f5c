# The runbook for a differing replay lost every later payment

Severity: lost data. Status: fixed. Date: 2027-01-09.

**Who found it.** An independent test of the runbook.

**How it showed.** A sound replica stopped because its replay differed from what a faulty one had answered alone. The shard served on, and a spare took the stopped replica's place.
The operator then followed the runbook: move the serving replicas' folders aside, trust the stopped one, and run `accept-loss`. About 72,000 acknowledged answers were undone.

**Cause.** Those steps were borrowed from "Replicas disagree", where the shard has stopped and each folder has every answer. Here the stopped replica has the later answers only while a witness keeps them.
The comparison of the two folders failed too, as the serving one's checkpoint had passed the slot.

**Fix.** The runbook gives up no folder that has answers. The trusted replica joins the running shard, and the other is emptied only once it serves, which it cannot do without every answer. If it has lost its place, the serving replicas stay, and the operator corrects the accounts.
No loss is accepted while any replica serves. The stopped folder is compared with the archive.

**Tests.** `a_replica_whose_replay_is_trusted_takes_over_with_every_later_payment`, and `replays/runbook_for_a_differing_replay_loses_every_later_payment.py`. Both follow the new steps. The program has not changed, so neither fails on the earlier one.

**Cost.** A wrong balance that has reached a replacement is corrected by a person, and not by the replay.
