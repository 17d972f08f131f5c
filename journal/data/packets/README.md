# Raw results for the routers' threads, the send windows and the edge

For [io-threads.md](../../io-threads.md), [send-windows.md](../../send-windows.md) and [edge-speed.md](../../edge-speed.md). Latencies are in milliseconds.

## First series: 32 virtual cores that ran nothing else

*Before* is `6c369303`. *After* adds `9bce43c4`, `1f336ba5`, `7f5bcbc5`, `9545583a` and [trials.patch](trials.patch), which is not fit to merge. The two took turns, three times.

    clockwork bench --shards 1 --accounts 300k --gateways 2000 --rate 1.5M --seconds 3 --warm-seconds 1 --set id_memory=768MiB \
        --set account_memory=128MiB --set log_bytes=512MiB --set reserve_disk=false --set router_threads=N

Every check was clean. The routers took 442,000 to 445,000 messages a second, or 372,000 to 373,000 with windows of 5 ms.

| Build, threads in a node | Routers' cores | All cores | p50 | p99 | p50 inside the router |
| --- | --- | --- | --- | --- | --- |
| Before, 4 | 4.77, 4.92, 4.56 | 7.19, 7.44, 6.92 | 4.82, 5.08, 4.75 | 8.36, 9.90, 7.96 | 2.30, 2.56, 2.30 |
| Before, 8 | 6.36, 6.54, 6.50 | 8.93, 9.16, 9.10 | 4.95, 5.21, 5.41 | 9.57, 10.75, 12.32 | 2.30, 2.56, 2.56 |
| After, 2 | 3.80, 3.76, 3.55 | 6.30, 6.28, 5.89 | 6.46, 6.36, 5.37 | 31.98, 31.46, 10.22 | 2.30, 2.30, 1.54 |
| After, 4 | 4.28, 4.28, 4.49 | 6.77, 6.78, 7.01 | 4.62, 4.78, 4.82 | 7.90, 9.50, 8.72 | 1.41, 1.66, 1.66 |
| After, 6 | 4.93, 4.71, 4.66 | 7.58, 7.30, 7.15 | 5.05, 4.82, 4.69 | 19.92, 11.27, 8.85 | 1.79, 1.79, 1.54 |
| After, 8 | 5.05, 4.79, 4.91 | 7.64, 7.31, 7.46 | 4.85, 4.75, 4.78 | 8.45, 16.45, 9.70 | 1.79, 1.66, 1.66 |
| After, 4, `longest_send_window_micros=5000`, `send_window_budget_per_s=50000` | 3.91, 3.88, 3.77 | 6.55, 6.37, 6.28 | 5.34, 5.21, 5.14 | 10.49, 9.24, 9.18 | 1.66, 1.54, 1.54 |
| After, 4, a socket for sending (`CW_ODD=1 CW_EVEN=1`) | 4.43, 4.19, 4.01 | 6.93, 6.68, 6.45 | 4.69, 4.65, 4.55 | 8.19, 8.03, 7.57 | 1.54, 1.54, 1.41 |
| After, 4, pinned (`CW_ODD=2 CW_EVEN=2`) | 4.57, 4.39, 4.05 | 7.11, 6.92, 6.46 | 5.01, 4.82, 4.59 | 9.83, 8.72, 7.70 | 1.79, 1.66, 1.54 |
| After, 4, aligned windows (`CW_ALIGN=400`) | 4.58, 4.31, 4.23 | 7.08, 6.73, 6.59 | 4.98, 4.88, 4.75 | 10.94, 9.76, 8.03 | 1.54, 1.54, 1.41 |
| After, 6, TCP alone (`CW_TCP=1`) | 9.06, 8.31, 8.76 | 11.64, 10.73, 11.31 | 5.60, 5.01, 5.37 | 11.47, 10.03, 10.16 | 1.92, 1.66, 1.92 |
| Before, 4, at 20,000 a second | 1.19, 1.24, 1.20 | 2.36, 2.41, 2.34 | | | 1.54, 1.54, 1.54 |
| After, 4, at 20,000 a second | 0.86, 0.82, 0.84 | 2.06, 1.95, 2.00 | | | 1.15, 1.15, 1.15 |

`clockwork bench-edge --seconds 2 --listener ...`, in the same turns. Nothing was refused or unknown. The script did not print the checks' verdicts.

| Build, options | Decided a second | Edge's cores | p99 |
| --- | --- | --- | --- |
| Before, `http --rate 300000` | 89,869; 83,625; 84,087 | 3.71, 3.71, 3.70 | overloaded |
| After, the same | 118,929; 123,847; 128,522 | 3.79, 3.73, 3.87 | overloaded |
| After, `http --rate 400000 --batch 10 --connections 500` | 398,341; 397,312; 398,829 | 2.81, 3.23, 3.03 | 12.1, 60.9, 22.4 |
| Before, `iso8583 --rate 400000` | 101,209; 104,390; 117,233 | 3.51, 3.55, 3.53 | overloaded |
| After, the same | 289,271; 300,893; 290,305 | 3.64, 3.72, 3.61 | overloaded |
