# Raw results for the routers' threads, the send windows and the edge

For [io-threads.md](../../decisions/io-threads.md), [send-windows.md](../../decisions/send-windows.md) and [edge-speed.md](../../decisions/edge-speed.md). Latencies are in milliseconds.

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

## Second series: 12 cores of a shared and busy machine

One shard, 1,000 gateways, 500,000 accounts, data in memory, 3 s at 1.5 million a second unless the line says otherwise. `cw-base` is `3aefa8f8`, `cw-1` adds only the timed reads and prefetched keys,
`cw-3` is about `9545583a`, and `cw-4` about `53650d1a`. `cw-5` is the trunk shortly before `b0221903`, and `cw-6` is `7238a721`. In the last six lines the machine's load average was about 90, and they show nothing.

```text
cw-base: p50 5.18 ms, p99 10.29 ms|nodes 4.03; load 3.76|router 0.84+1.57, core 1.00+0.28|243k messages/s in, 244k out; inside p50 1.79, p99 5.12|clean: 6.43M 
cw-1: p50 5.73 ms, p99 12.91 ms|nodes 4.25; load 4.00|router 0.36+1.94, core 1.01+0.37, disk-bulk 0.19+0.14|239k messages/s in, 238k out; inside p50 1.79, p99 5.63|clean: 6.44M 
cw-1 --set router_threads=3: p50 5.51 ms, p99 22.28 ms|nodes 4.19; load 3.60|router 0.34+2.00, core 0.99+0.32, disk-bulk 0.19+0.14|237k messages/s in, 236k out; inside p50 1.66, p99 14.34|clean: 6.44M 
cw-1 --set router_threads=4: p50 5.47 ms, p99 12.85 ms|nodes 4.01; load 3.38|router 0.72+1.55, core 1.03+0.22, disk-bulk 0.19+0.11|238k messages/s in, 239k out; inside p50 1.54, p99 7.17|clean: 6.43M 
cw-base: p50 5.80 ms, p99 13.50 ms|nodes 4.11; load 3.89|router 0.72+1.77, core 1.07+0.21|239k messages/s in, 238k out; inside p50 2.05, p99 7.17|clean: 6.44M 
cw-1: p50 7.54 ms, p99 20.84 ms|nodes 4.19; load 3.78|router 0.39+1.86, core 1.03+0.30, disk-bulk 0.20+0.17|228k messages/s in, 221k out; inside p50 2.82, p99 11.26|clean: 6.43M 
cw-3 --set router_threads=2: p50 5.60 ms, p99 12.98 ms|nodes 4.29; load 4.12|router 0.33+1.96, core 1.04+0.38, disk-bulk 0.22+0.10|239k messages/s in, 239k out; inside p50 1.66, p99 5.12|clean: 6.43M 
cw-3 --set router_threads=4: p50 6.16 ms, p99 13.30 ms|nodes 4.58; load 3.86|router 0.48+2.08, core 1.04+0.36, disk-bulk 0.20+0.15|234k messages/s in, 234k out; inside p50 1.92, p99 6.14|clean: 6.43M 
cw-4 --set router_threads=4: p50 7.50 ms, p99 19.40 ms|nodes 4.57; load 3.84; steal 0.84 s|router 0.53+1.99, core 1.18+0.23, disk-bulk 0.20+0.18|223k messages/s in, 220k out; inside p50 2.56, p99 12.29|clean: 6.43M 
cw-3 --set router_threads=4 --rate 20k: p50 1.96 ms, p99 3.31 ms|nodes 1.56; load 0.60|core 0.46+0.26, router 0.21+0.47|19.9k messages/s in, 20.6k out; inside p50 1.02, p99 2.05|clean: 111k 
cw-4 --set router_threads=4 --rate 20k: p50 1.93 ms, p99 3.18 ms|nodes 1.13; load 0.57; steal 0.19 s|core 0.38+0.25, router 0.11+0.19|19.9k messages/s in, 20.7k out; inside p50 1.02, p99 2.05|clean: 112k 
cw-4 --set router_threads=4: p50 6.59 ms, p99 17.69 ms|nodes 4.39; load 3.93; steal 0.26 s|router 0.46+1.94, core 0.99+0.38, disk-bulk 0.19+0.17|227k messages/s in, 225k out; inside p50 2.05, p99 7.17|clean: 6.43M 
cw-6 --set router_threads=4: p50 511.71 ms, p99 1249.90 ms|nodes 2.06; load 1.71; steal 0.43 s|router 0.21+0.72, core 0.63+0.17, disk-bulk 0.09+0.13|66.4k messages/s in, 73.6k out; inside p50 5.63, p99 36.86|clean: 6.43M 
cw-6 --set router_threads=2: p50 73.40 ms, p99 222.30 ms|nodes 2.30; load 1.41; steal 0.05 s|router 0.19+0.79, core 0.74+0.19, disk-bulk 0.09+0.18|53.7k messages/s in, 67.2k out; inside p50 5.63, p99 24.58|clean: 6.43M 
cw-3 --set router_threads=4: p50 905.97 ms, p99 1551.89 ms|nodes 2.48; load 1.64|router 0.40+0.79, core 0.76+0.10, disk-bulk 0.15+0.09|57.8k messages/s in, 71.1k out; inside p50 7.68, p99 45.06|clean: 6.43M 
cw-6 --set router_threads=4: p50 28.18 ms, p99 159.38 ms|nodes 2.48; load 1.96; steal 0.03 s|router 0.27+0.97, core 0.67+0.20, disk-bulk 0.13+0.11|120k messages/s in, 117k out; inside p50 5.12, p99 20.48|clean: 6.43M 
cw-6 --set router_threads=2: p50 38.27 ms, p99 193.99 ms|nodes 2.45; load 1.86; steal 0.20 s|router 0.22+0.90, core 0.68+0.27, disk-bulk 0.12+0.12|118k messages/s in, 109k out; inside p50 5.63, p99 57.34|clean: 6.43M 
cw-3 --set router_threads=4: p50 142.61 ms, p99 608.17 ms|nodes 3.02; load 1.82|router 0.45+1.00, core 0.94+0.14, disk-bulk 0.17+0.10|72.7k messages/s in, 90.2k out; inside p50 11.26, p99 57.34|clean: 6.43M 
```

A step, with `--rates 20k,1M --seconds 2 --warm-seconds 0 --accounts 200k --set router_threads=3`:

```text
cw-base
20.0k/s   19.9k/s decided, 0 refused, 0 unknown; p50 1.85 ms, p99 2.61 ms, worst 10 s 2.61 ms; late p99 0.30 ms; 1.6 cores
1.00M/s   997k/s decided, 0 refused, 0 unknown; p50 5.57 ms, p99 16.65 ms, worst 10 s 16.65 ms; late p99 4.00 ms; 3.9 cores
check     clean: 2.20M answers, every one
cw-4
20.0k/s   19.9k/s decided, 0 refused, 0 unknown; p50 1.80 ms, p99 2.62 ms, worst 10 s 2.62 ms; late p99 0.29 ms; 1.1 cores
1.00M/s   996k/s decided, 0 refused, 0 unknown; p50 4.75 ms, p99 11.53 ms, worst 10 s 11.53 ms; late p99 2.39 ms; 3.5 cores
check     clean: 2.20M answers, every one
cw-base
20.0k/s   19.9k/s decided, 0 refused, 0 unknown; p50 1.92 ms, p99 2.79 ms, worst 10 s 2.79 ms; late p99 0.36 ms; 1.8 cores
1.00M/s   995k/s decided, 0 refused, 0 unknown; p50 6.29 ms, p99 17.30 ms, worst 10 s 17.30 ms; late p99 4.26 ms; 4.1 cores
check     clean: 2.20M answers, every one
cw-4
20.0k/s   19.7k/s decided, 0 refused, 0 unknown; p50 1.81 ms, p99 2.57 ms, worst 10 s 2.57 ms; late p99 0.30 ms; 1.1 cores
1.00M/s   998k/s decided, 0 refused, 0 unknown; p50 5.67 ms, p99 14.16 ms, worst 10 s 14.16 ms; late p99 3.24 ms; 4.0 cores
check     clean: 2.20M answers, every one
cw-base
20.0k/s   20.0k/s decided, 0 refused, 0 unknown; p50 1.95 ms, p99 3.23 ms, worst 10 s 3.23 ms; late p99 0.50 ms; 1.8 cores
1.00M/s   997k/s decided, 0 refused, 0 unknown; p50 5.60 ms, p99 15.20 ms, worst 10 s 15.20 ms; late p99 3.49 ms; 4.1 cores
check     clean: 2.20M answers, every one
cw-4
20.0k/s   20.1k/s decided, 0 refused, 0 unknown; p50 1.74 ms, p99 2.46 ms, worst 10 s 2.46 ms; late p99 0.29 ms; 1.0 cores
1.00M/s   998k/s decided, 0 refused, 0 unknown; p50 5.64 ms, p99 16.91 ms, worst 10 s 16.91 ms; late p99 3.08 ms; 3.9 cores
check     clean: 2.20M answers, every one
```

`bench-edge --listener iso8583 --rate 450000 --seconds 1`, at that same load average:

```text
cw-5 decided 220491/s, and 0 refused or unknown edge 3.42 cores Every promise was kept.
cw-6 decided 250940/s, and 0 refused or unknown edge 3.20 cores Every promise was kept.
cw-5 decided 171731/s, and 0 refused or unknown edge 2.65 cores Every promise was kept.
cw-6 decided 131516/s, and 0 refused or unknown edge 1.47 cores Every promise was kept.
cw-5 decided 115980/s, and 0 refused or unknown edge 1.87 cores Every promise was kept.
cw-6 decided 183134/s, and 0 refused or unknown edge 1.87 cores Every promise was kept.
```

A maximum of four threads against two, steady and with a replica killed. These are single runs, with up to 1.6 s of steal:

```text
cw-6 --set router_threads=4: p50 5.60 ms, p99 12.39 ms|nodes 4.02; load 3.99; steal 0.21 s|router 0.31+1.99, core 0.93+0.33, disk-bulk 0.15+0.14|238k messages/s in, 238k out; inside p50 1.79, p99 5.12|clean: 6.43M 
cw-6 --set router_threads=2: p50 6.88 ms, p99 17.69 ms|nodes 4.06; load 4.12; steal 1.57 s|router 0.34+1.91, core 1.02+0.26, disk-bulk 0.12+0.20|231k messages/s in, 226k out; inside p50 2.30|clean: 6.43M 
cw-6 --set router_threads=4 --scenario kill: p50 7.01 ms, p99 62.13 ms|nodes 3.84; load 4.33; steal 1.53 s|router 0.28+1.67, core 0.70+0.38, disk-bulk 0.09+0.10|223k messages/s in, 219k out; inside p50 2.30, p99 40.96|clean: 6.44M 
cw-6 --set router_threads=2 --scenario kill: p50 6.68 ms, p99 83.89 ms|nodes 3.38; load 4.08; steal 0.22 s|router 0.22+1.43, core 0.61+0.41, disk-bulk 0.09+0.08|230k messages/s in, 208k out; inside p50 1.28, p99 40.96|clean: 6.43M 
```

The second rule for shrinking (`cw-7`). The machine was overloaded, and they show nothing:

```text
cw-7 --set router_threads=4: p50 15.73 ms, p99 116.39 ms|nodes 3.07; load 2.71; steal 0.16 s|router 0.28+1.31, core 0.81+0.22, disk-bulk 0.12+0.16|146k messages/s in, 145k out; inside p50 5.12, p99 30.72|clean: 6.43M 
cw-6 --set router_threads=4: p50 19.27 ms, p99 112.20 ms|nodes 2.89; load 2.45; steal 0.18 s|router 0.33+1.26, core 0.71+0.19, disk-bulk 0.11+0.13|145k messages/s in, 140k out; inside p50 6.14, p99 65.54|clean: 6.43M 
cw-7 --set router_threads=2: p50 7.93 ms, p99 59.51 ms|nodes 3.74; load 3.83; steal 0.05 s|router 0.32+1.74, core 0.98+0.24, disk-bulk 0.17+0.13|214k messages/s in, 208k out; inside p50 2.56, p99 53.25|clean: 6.43M 
cw-7 --set router_threads=4: p50 22.02 ms, p99 149.95 ms|nodes 2.72; load 2.19; steal 0.18 s|router 0.24+1.09, core 0.75+0.22, disk-bulk 0.12+0.14|123k messages/s in, 123k out; inside p50 6.14, p99 30.72|clean: 6.43M 
cw-6 --set router_threads=4: p50 6.75 ms, p99 16.58 ms|nodes 4.05; load 4.12; steal 0.12 s|router 0.38+1.90, core 0.90+0.37, disk-bulk 0.18+0.17|224k messages/s in, 223k out; inside p50 2.05, p99 7.17|clean: 6.44M 
cw-7 --set router_threads=2: p50 27.26 ms, p99 164.63 ms|nodes 2.65; load 2.12; steal 0.15 s|router 0.28+0.94, core 0.78+0.21, disk-bulk 0.14+0.17|111k messages/s in, 111k out; inside p50 6.14, p99 36.86|clean: 6.43M 
```
