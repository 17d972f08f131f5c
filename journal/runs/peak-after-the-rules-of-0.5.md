# What did the new rules of time and money cost at the peak?

**Answer.** Nothing that shows above the noise, and the p99 of 10 ms is still missed. Measured on 2027-01-10. No work on speed had been done yet.

Release 0.4 (68c2bb2c) and 1f7de8c5 ran in turn, three times each, on a virtual AMD EPYC with 32 cores and nothing else running. Between them lie the ledger's self-check, the calendar, 38 more bytes in a frame and 30 in an entry, and the pace.

    cargo build --release -p clockwork -p clockwork-floor
    target/release/floor --rate 3000000 --seconds 8 --threads 3
    target/release/clockwork bench --rate 3000000 --seconds 15 --accounts 20M

| Run | p50 in ms | p99 in ms | Slowest | Nodes' cores | Refused | Stolen time | The floor just before: p50, p99, cores, stolen time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4 | 8.78 | 18.35 | 39.6 | 11.27 | 0 | 0.55 s | 4.22, 6.82, 5.33, 1.32 s |
| New | 41.94 | 190.84 | missed | 10.02 | 393,795 | 110.14 s | 4.16, 6.59, 5.26, 0.16 s |
| 0.4 | 7.67 | 15.27 | 32.4 | 9.82 | 0 | 0.10 s | 6.08, 14.02, 5.33, 14.41 s |
| New | 8.22 | 18.09 | 48.3 | 10.74 | 0 | 0.42 s | 3.78, 6.14, 4.64, 0.07 s |
| 0.4 | 8.16 | 17.30 | 70.8 | 10.73 | 0 | 0.34 s | 3.86, 6.21, 4.80, 0.08 s |
| New | 8.19 | 16.91 | 39.0 | 10.85 | 0 | 0.21 s | 3.89, 6.24, 4.81, 0.07 s |

Each run checked all of its 60.5 million answers, and none was wrong. During the first run of the new code the host took 110 s of the machine's CPU in 15 s, and no checkpoint ended. We put that run down to the host, but two good runs cannot rule out a small loss.
The last run began its measurement in epoch 4, so its members had changed while the accounts were opened. That was not traced.

## A lost site

The same runs then called `testing/regressions/network/lost_site_swamps_a_spare.py` with its defaults. It pins the spare to one core, and kills a site under load.

| | Refused | Unknown | Datagrams a second at the spare | p99 in the two seconds around the loss, and afterward |
| --- | --- | --- | --- | --- |
| 0.4, first run | The script had not ended after 60 s. | | | |
| 0.4 | 220,491 | 286,523 | 34,151 | 281 ms, and then missed in every second |
| 0.4 | 145,007 | 460,818 | 32,390 | 604 ms, and then missed in every second |
| With [the pace](../decisions/witness-pace.md) | 0 | 0 | 8,000 | 111 and 73 ms, then 25 to 39 |
| The same | 0 | 0 | 7,982 | 154 and 103 ms, then 24 to 25 |
| The same | 0 | 0 | 8,011 | 120 and 79 ms, then 24 to 25 |
