# A home that is slow but not silent

In ten minutes on separate machines, three load machines of 16 had waits of 0.8 to 1.2 s, and the others at most 0.3. A slow
*node* delays everybody, as each slot waits for it, so these were slow *links*. Answers kept coming, so the gateways saw no
silence. The run does not show which end was at fault. If it was the load machine's own tunnel, no other home is quicker, and
what follows makes the gateways stay.

## Options, only reasoned about

- **Leave when answers are late.** In a stall, under overload or with a slow disk all answers are late. Everybody would move,
  and repeat everything, just when the cluster has least to spare.
- **Send each late request to the standby too.** The same, without the moving.
- **Ping all the time, and use the quickest node.** It costs packets for ever, and undoes the even spread of homes.
- **Time a ping when an answer is late, and race it against a standby's** (chosen; `client/src/gateway/lag.rs`). A pong waits for
  the link and the door, and for nothing that a move cannot change. The race also clears a gateway that is itself slow.

It moves only if the home's pongs have been overdue (60 ms) for a further 60 ms, and a standby answers a later ping within 15.
So a link that adds less than 60 ms is never left. That is deliberate: on those machines healthy links reached 25 ms.

## Measured

These are the real client's decisions against scripted nodes, in simulated time (`client/tests/scripted/lag.rs`).

| The home's link | Before | Now |
| --- | --- | --- |
| A queue that grows to 1 s, half as fast as time passes | Waits of 1 s | Longest wait 111 ms; one move, and one back after it clears |
| A steady 70 ms, for a busy gateway | Never left | Left within the second; so is 400 ms, and by a quiet gateway too |
| Slow only while it is used, for a minute | Never left | 11 moves, there or back |
| Every link slow, up to 1 s, and then recovering | No move | No move |
| Links quick, but every answer takes 300 ms | No move | No move, and at most 4 pings a second |

While every link is slow, each connection has one ping in flight: at most 16 a second.
