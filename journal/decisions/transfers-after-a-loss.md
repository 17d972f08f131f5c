# What does a transfer's retry do after an accepted loss?

**Answer.** If its ID is from before the loss, and its shard has no answer to it, it is `too_old`. It is debited only as a late request, on an archive's word that its payee has not been paid. If the payee has been, it stays `unknown`, and `reconcile` lists it for a person.

Decided on 2027-01-10, in rules 11. It stands, and adds to [the design of transfers](transfers.md).

## The problem

An accepted loss can take a debit whose credit stands on another shard. The retry was debited anew, and [paid the payee again](../bugs/retry-after-a-loss-pays-the-payee-twice.md). Any other request may be decided afresh after a loss, since all of its effect was lost with it.

## The options

Only the last was built.

| Option | Result |
| --- | --- |
| Do nothing | The payee of the script has 5,000 for a transfer of 2,500. |
| Name a transfer without its slot, so that the retry meets the receipt | The receipt is forgotten soon after the debt is settled, and a loss can go back for hours. |
| Have the payee remember each transfer in its idempotency table | Every transfer would cost memory for IDs twice, and under load the table forgets after two minutes. |
| Debit the retry without delivering it, which would mend the books | The runbook has a person correct such a transfer with `post`. The payer would then pay twice. |
| Refuse every transfer from before the loss | All that waited during the outage would need a person. |
| The same, unless an archive shows the payee unpaid | Chosen. It costs nothing until a loss is accepted. |

## How it works

A log cannot show that it has lost its end. So every entry's scope names the last epoch that ended in an accepted loss, which the configuration keeps for good. At the first entry that names a new one, the ledger notes its slot and its time. That note goes through checkpoints, splits and restores with the tables of transfers.

The archive looks for the credit under the payee's account. It does not know which shard has the payee, so it gives the slot through which it has all shards, and the ledger demands that this is past the loss. The word goes into bytes of a late request that earlier rules pass over.

## Wrong guesses

- We first meant to compare the archive's end with the loss by time. Ledger time stands behind after an outage until an operator accepts the gap, so transfers would have waited for that. Slots need no such step.
- We meant to allow for IDs that are up to 60 s ahead. Every new transfer of a gateway without an archive would then have been refused for a minute.
- We first excused the refusal in the simulator only where answers had been given up. A shard cannot know that an accepted loss took nothing, as two seeds showed. In a third, a gateway retried for ever, as the simulator's archive gave no word about the payee.

## What is left

- A gateway whose clock is further ahead than the outage lasted can still have a retry paid twice.
- A loss still leaves a transfer with one side, which only `reconcile` shows.
- If a loss also sets a shard's slots back, a new transfer can end as `verdict_lost` without having been delivered, and an archive could seem to be past the loss too early. Nobody has staged that.
- A shard that accepted a loss under an earlier release notes it when the upgrade is finalized. The transfers that are on their way at that moment take the late path.

## The simulator

Its check demanded that no ID is `too_old` within the retry window. It now allows that for a transfer on a shard that has accepted a loss, if the ID is from before that shard was seen to go on, and demands that such a transfer has moved nothing. Its gateways give the archive's word as an edge does. They do not retry transfers once answers have been given up, so only the ledger's test and the script meet a payee that has been paid.
