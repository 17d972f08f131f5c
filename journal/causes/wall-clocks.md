# Wall clocks steered the slots

**Cause.** A slot's number was its date. So a step of the wall clocks had to move the schedule or be denied, and nothing can tell a false leap during a restart from an outage. Each threshold that denied more leaps also denied some true time, and then a shard stopped.

**What holds now.** [Slots tell no date](../decisions/slots-and-the-calendar.md). Wall time is logged input, and ledger time [follows a gap](../../docs/internals/protocol.md#time) only once the clocks have held to it. The doubt costs time for holds, and no service.

## The bugs

- [A cluster that starts with old clocks denies their correction](../bugs/cluster-starts-with-old-clocks.md)
- [A cut takes a leap of the wall clocks for ledger time](../bugs/cut-takes-a-leap-for-ledger-time.md)
- [A false leap that the gateways share refuses payments when its time comes](../bugs/shared-leap-refuses-payments-later.md)
- [A lag of the slot clocks still parted the shards, long after its fault](../bugs/lag-parts-shards-long-after-its-fault.md)
- [A replica took an old reading from its own witness](../bugs/own-witness-gives-an-old-reading.md)
- [A request was placed by a clock that was still being set](../bugs/request-arrives-while-the-clock-is-set.md)
- [A restarted replica counted time from clocks that the voters showed to be behind](../bugs/count-begins-before-the-voters-are-heard.md)
- [A shard that was split off while the clocks were set back refused once they were right](../bugs/child-counts-time-from-a-clock-that-was-set-back.md)
- [A short leap of every wall clock expired holds, and stopped the shard for days](../bugs/short-leap-of-every-wall-clock.md)
- [A suspended replica that heard no other clock went on at the time from before](../bugs/silence-ends-a-doubt-about-the-time.md)
- [A suspended standby denied a true outage](../bugs/suspended-standby-denies-a-true-outage.md)
- [A witness never asked the arbiter for the time](../bugs/witness-never-asks-for-the-time.md)
- [After a cold start, a shard could answer in slots that another had passed](../bugs/cold-start-without-a-guess.md)
- [A shard that was down during another's cold starts can answer in slots that the other has passed](../bugs/shard-that-was-down-reuses-slots.md)
- [An outage that ends a false leap moves the leap's payments to a later day](../bugs/outage-in-a-false-leap-misdates-payments.md)
- [Holds expire early for a long time after a step back of the clocks](../bugs/holds-expire-early-after-a-step-back.md)
- [Ledger time leapt before the one right clock had been heard](../bugs/cold-start-leaps-before-etcd-is-heard.md)
- [Members forgot the denial of voters that restarted](../bugs/members-forget-the-voters-denial.md)
- [Monotonic clocks denied time that had truly passed](../bugs/monotonic-clocks-deny-true-time.md)
- [One cut-off machine with a fast clock took the say from all right clocks](../bugs/cut-off-fast-clock-silences-the-right-ones.md)
- [One machine's clock counted twice](../bugs/one-machines-clock-counts-twice.md)
- [One restart during a leap of all wall clocks carried ledger time along](../bugs/one-restart-carries-a-leap.md)
- [One slow clock kept a restored cluster from serving](../bugs/restored-cluster-heeds-a-clock-behind-the-backup.md)
- [One voter whose clock was set right denied a true outage](../bugs/one-corrected-voter-denies-a-true-outage.md)
- [Shards part as they hurry back to the wall clocks](../bugs/shards-part-as-they-hurry-back.md)
- [Shards that lagged behind the wall clocks parted whenever they lost touch](../bugs/lagging-shards-part.md)
- [Small steps back of the wall clocks add up, and stop every shard](../bugs/steps-back-add-up.md)
- [Small steps of every wall clock got past the denial of leaps](../bugs/small-steps-of-every-clock-get-past-the-denial.md)
- [Two failures of the simulator that were long untraced](../bugs/untraced-failures-of-the-simulator.md)
- [Two members chased each other's slot clocks](../bugs/slot-clocks-chase-each-other.md)
- [Two shards' clocks drifted apart for good after a partition](../bugs/probe-crowds-out-a-clock.md)
- [Two wrong clocks carried ledger time ahead, although a third contradicted them](../bugs/two-clocks-carry-ledger-time-ahead.md)
- [A starved survivor makes holds wait longer after an outage](../bugs/starved-survivor-makes-holds-wait-longer.md)
- [Voters that are set right by 10 to 12 s stop a shard that restarts](../bugs/voters-deny-their-own-correction.md)
- [Voters that had once been ahead denied no leap](../bugs/voters-that-once-were-ahead-deny-no-leap.md)
- [Voters whose clocks were once set back deny no later leap](../bugs/voters-that-stepped-back-deny-no-leap.md)
