# What have the fixes since release 0.5 cost the main job?

Nothing that three runs each can show. Measured on 2027-01-10, with 7e280f46 and 26118bf7 in turn, on an otherwise idle virtual machine of 32 AMD EPYC cores and 128 GiB.

    cargo build --release --locked -p clockwork && sync
    target/release/clockwork bench --accounts 20M --rate 3M --seconds 20

| Run | Build | p50 in ms | p99 in ms | Slowest in ms | Servers' cores | Stolen by the host |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 7e280f46 | 7.41 | 18.09 | 41.6 | 10.55 | 26.9 s |
| 2 | 26118bf7 | 5.47 | 9.37 | 21.5 | 9.61 | 0.5 s |
| 3 | 7e280f46 | 6.16 | 11.86 | 31.8 | 10.53 | 4.3 s |
| 4 | 26118bf7 | 6.49 | 14.55 | 41.2 | 10.78 | 8.3 s |
| 5 | 7e280f46 | 5.77 | 10.29 | 24.8 | 10.09 | 2.3 s |
| 6 | 26118bf7 | 5.57 | 9.76 | 34.1 | 9.66 | 1.6 s |

Every run decided 3 million requests a second, refused none, and checked all of its 77 million answers. Sorted by stolen time, the six runs are also sorted by p50 and by p99, whatever the build. So the lower medians of the new build are the host's doing, and no gain.

The floor was not run beside these. The change that [replaces a replica before its witness fills](../bugs/witness-fills-before-the-replacement.md) came later, and is not in 26118bf7. Holds, card events, the edge, `clear` and the follower at the peak were not timed.
