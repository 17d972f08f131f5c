# An accepted loss forked a replica that was only out of reach

Severity: wrong answer. Status: fixed.

**Since 2027-01-08** only a quorum of the voters renews the lease, and only a shard with a replica away needs one. See [the replicated arbiter](../decisions/leases.md).

A replica and its witness were cut off and frozen. The operator ran `recover accept-loss`, and the retired replica paid out an account's 1,000. The old
members woke and paid the same 1,000 again, and both sides went on for good.

**Cause.** An accepted loss is the one change of epoch that no old member takes part in, and nothing made the old members ask.

**Fix.** Rule 20: members answer on a lease of 5 s, and after a loss the new members wait 6 s. The shard's other processes can renew the lease as well as the
arbiter, so an arbiter that is down stops nobody within f failures. There is no wait if an old member is known to have sealed or restarted, which is the usual case.

**Tests.** The scenarios `rule-20-accepted-loss-fences-the-old-members` and `rule-20-payments-outlast-the-arbiter`. The model has no time, and still takes a silent member to be off.

**Cost.** Up to 6 s more after `accept-loss`. A shard now stops after 5 s if the arbiter is out of reach while a replica and enough other processes to make `min_copies` are silent, which is beyond f.

## Two holes in the first fix

With one spare, the old members never needed the arbiter, as the retired replica alone is too few for an epoch that answers. But the operator who accepts the loss goes on to add a machine, and
frozen members then woke and answered. Now a member that has stood still for a lease needs the arbiter while any replica is silent, which costs nothing within f failures. And a lone member was left
to Rule 5, which a standby's clock satisfies. It now needs the lease like any other. The scenarios are `rule-20-frozen-members-ask-before-they-answer` and `rule-20-lone-member-hears-a-standby`.
Members that are cut off but never frozen are [still open](accepted-loss-and-a-new-machine.md).

## What is left, and why it must be

If both clocks of every old replica stand still through the freeze, or run slower than five sixths of the new members', those can still answer after the new members have begun.
No protocol can prevent that and keep the other promises. Take two runs. In the first, the arbiter and the non-members are silent for the time that one request takes, and nothing
else happens. The members must answer, or the arbiter would be on the path of every request, and its failure alone would stop the shard. In the second, the members are frozen with their clocks just
before that request, cut off, given up, and woken. They read the same clocks and get the same messages in both runs, so they answer in the second too. The operator's side must not wait for ever either,
as it cannot tell the second run from one in which the members were destroyed. So the command still tells the operator to turn those machines off.

What the old members answer before their lease ends is part of the loss that was accepted. The same two runs show that it cannot be helped.
