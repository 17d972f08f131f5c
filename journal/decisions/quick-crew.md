# Should the crew of I/O threads grow slowly?

*The rule is replaced in [kernel-time.md](kernel-time.md).*

**No. Slow growth saved about 0.6 cores at the peak, but doubled the p99 at lower rates, so that no rate held 10 ms.** It is taken back. 2027-01-08; this replaces that part of [core-thread.md](core-thread.md).

We had chosen it from runs at 2 million a second and more. [The final runs](../runs/peak-of-release-0.3.md) then gave 11 ms even at 0.5 million. At such rates the crew is small, and a burst of up to 25 ms is nearly over before it grows.

Three builds took turns on 32 quiet cores, with under 0.3 s stolen in each run. The last two differ only in `GROW_AFTER` and `OVERHEAD_PERCENT`, in `server/src/gateways/crew.rs`. Every check was clean.

    clockwork bench --accounts 2M --gateways 2000 --rate 1M --seconds 4 --history-share 0.01 --set id_memory=1GiB --set log_bytes=1GiB

| p99 in ms | 0.5 million a second | 1 million |
| --- | --- | --- |
| Release 0.2 | 6.5, 6.8, 6.9 | 7.8, 9.4, 8.5 |
| `4bd53a4f`: after 16 ms, and 20% | 14.5, 19.1, 14.8 | 12.9, 15.1, 11.1 |
| **The same after 4 ms, and 10%** | 6.5, 7.4, 6.2 | 8.3, 7.8, 7.7 |

The peak was not run again. Its published figures are from the slow crew, so it probably takes about 0.6 cores more than they say.
