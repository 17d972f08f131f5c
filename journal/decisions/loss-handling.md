# Loss handling

## The problem

At most K = 3 losses in a row are expected on a link. The danger is the fourth: a design that masks K
losses and then takes silence for an empty slot, or for a crash, reorders commands when K is wrong.

## Options

Compared by reasoning, before any code.

| Option | Cost with no loss | Cost of one loss | Of K+1 losses |
| --- | --- | --- | --- |
| TCP between nodes | none | a retransmission timeout if it is a frame's last packet | the same |
| Send every frame K+1 times | 4 times the bandwidth | none | needs a second mechanism anyway |
| **Ask for repair in the next frame** | a few bytes a frame | two or three slots | one more slot for each |

Probes on separate machines had already ruled TCP out: with a frame every millisecond its p99.9 was 25 to 144 ms in
three runs of five, and UDP's was under 3 ms in four of four. Repeats would put 400 MB/s on links that carry
about 110 MB/s a flow.

So K is not a cliff here. Nothing in the code behaves differently at the fourth loss, except a counter.

## Decisions within it

- **A stream of bytes, not of frames.** Repairing by byte range needs no table of fragments and no fixed datagram
  size, and commands, confirmations and results get one mechanism.
- **"Closed" travels outside the stream.** The first sketch had it as a message. Then every empty frame carries
  data, and losing one costs a round trip although the next says all that it said. It is now a statement in every
  head: "with the stream up to this offset you have all slots up to that one".
- **No timers.** The receiver lists its gaps in every frame, with the number of the newest head that it has seen.
  The sender repairs a gap again only when that number shows its last repair to be lost too. Without the number a
  gap would be sent once for each slot of the round trip.
- **The head goes last in its frame.** It says how much was sent, so if it went first the receiver would see the
  rest of the same frame as a gap.
