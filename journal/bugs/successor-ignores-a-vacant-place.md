# A shard stopped beside a spare that had a whole copy

Severity: stall. Status: fixed.

**How it showed.** In a random script of operators' commands and faults. A replica was being moved, and the only spare was its recruit. The other replica then died. The spare's witness stood in until its log was full, and the shard
stopped for good, although the spare's replica was ready.

**Cause.** That recruit is admitted only when its predecessor drains, and the last replica cannot drain. The vacant place found no recruit, as the spare was taken.

**Fix.** A place that is overdue and finds no other recruit gets the successor of a replica that only wants to move. `move` then says that no spare has been recruited.

**Test.** The scenarios `successor-ignores-a-vacant-place` and `successor-ends-the-wait-of-a-full-witness`.

**Cost.** The move has to be made again once there is a spare.
