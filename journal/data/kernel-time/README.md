# Raw results for [gateways' packets](../../decisions/kernel-time.md)

## First series

32 virtual AMD EPYC cores that ran nothing else, on a noisy host, with two shards. The build is `e3d5679e` with `4ced696a`, `eeef36dc`
and [switches.patch](switches.patch). [first.sh](first.sh) ran three times, and the first two were cut off before the probe. `client` adds `7b18683f`, `6c3b63da` and `352dad99`, and took turns with it.

Columns: p50/p99/longest in ms, the servers' cores, the I/O threads' (user+system), the load tool's (all/user), messages in/replies out in a second,
mean/p99 of the stage `reply` and of the time inside, and seconds stolen in the run's 4 or 6. Every check whose verdict was printed was clean.

```
old         18.35/222.30/missed  10.59 1.49+4.35  9.11/4.67 405k/498k 0.89/5.6  36.38/163.8  24.05  99,261 refused
old         329.25/missed         9.08 1.48+3.90  8.68/4.66 262k/298k 2.58/26.6 145.59/426.0 53.50  6,246,122 refused
old         11.67/44.30/82.16    10.96 1.86+4.25  9.61/4.73 447k/530k 0.59/3.8  9.82/41.0    10.21
ask         9.57/463.47/718.98   10.61 2.31+3.47  9.74/4.67 465k/501k 0.54/3.3  8.95/122.9    7.89
ask         9.44/36.96/96.41     10.25 1.34+4.19  9.45/4.56 468k/501k 0.52/3.3  7.67/30.7     7.80
ask         11.27/26.21/44.13    11.21 1.92+4.25 10.05/5.06 456k/511k 0.61/3.6  8.03/20.5     5.72
crew        116.92/missed         9.24 1.67+3.79  8.15/4.04 332k/367k 1.82/14.3 115.49/655.4 54.07  5,274,885 refused
crew        8.98/19.14/39.83     10.88 1.68+4.40  9.59/4.67 468k/549k 0.41/2.3  5.85/13.3     0.38
crew        10.49/21.76/44.12    11.80 1.69+5.04 10.00/4.98 455k/569k 0.43/2.3  6.90/14.3     1.06
both        11.47/41.94/85.02    10.59 2.37+3.36  9.57/4.64 453k/499k 0.67/4.6  9.13/41.0    10.84
both        13.37/177.21/missed  10.84 1.76+4.13  9.32/4.60 413k/467k 0.67/4.6  33.25/180.2  15.05  28,524 refused
both        11.99/27.26/70.81    11.14 1.71+4.47  9.98/4.95 462k/515k 0.62/3.8  8.88/20.5     9.36
5ms         12.32/69.73/112.10    9.76 2.26+2.69  9.13/4.50 383k/428k 0.71/5.1  11.51/65.5   16.50
5ms         8.91/29.88/58.50      9.55 2.25+2.53  8.83/4.24 393k/419k 0.42/2.6  6.72/24.6     4.92
5ms         10.16/22.81/44.48    10.30 1.95+3.34  9.85/5.25 395k/440k 0.53/3.1  6.91/18.4     4.90
client      17.56/missed         10.84 1.45+4.65  8.55/3.75 431k/476k 0.82/5.1  126.94/1179  23.21  2,804,768 refused
client      9.18/21.50/45.03     10.99 1.71+4.36  9.19/4.03 482k/519k 0.46/2.8  6.06/15.4     1.42
client      7.63/16.25/27.23     10.09 1.41+4.01  9.17/3.82 492k/508k 0.39/2.0  4.96/14.3     0.18
10 senders  143.65/missed         9.47 1.83+3.83  8.17/3.90 373k/349k 2.22/16.4 124.83/327.7 53.23  refusals not printed
10 senders  8.59/17.30/34.37     11.00 1.85+4.24  8.78/3.80 490k/520k 0.42/2.6  5.56/12.3     0.78
10 senders  7.37/13.63/20.40      9.58 0.84+4.23  8.00/3.28 494k/503k 0.38/1.9  4.54/10.2     0.09
500k-ask    45.35/124.78/234.53   6.47 0.97+3.17  6.05/2.11 234k/242k 3.37/32.8 40.26/98.3   60.05
500k-ask    7.96/28.31/47.13      7.33 0.90+3.31  7.40/3.01 335k/347k 0.51/3.3  7.04/22.5    15.23
500k-ask    5.41/8.22/17.68       6.98 1.62+2.16  6.97/2.54 368k/369k 0.29/1.5  3.67/6.1      0.21
500k-both   10.55/71.30/156.14    7.14 1.15+3.11  7.26/2.72 358k/343k 0.54/4.6  11.63/53.2   25.33
500k-both   14.88/36.18/63.07     7.39 1.12+3.35  7.89/3.17 347k/351k 1.10/6.7  12.66/30.7   33.22
500k-both   5.60/8.59/26.39       6.96 1.35+2.40  6.89/2.68 344k/348k 0.25/1.0  3.60/6.1      0.33
1M-ask      7.01/19.79/34.23      7.52 1.07+2.99  7.07/2.68 390k/400k 0.32/1.9  4.59/15.4     3.97
1M-ask      20.05/51.12/82.40     8.54 1.62+3.56  8.37/3.67 370k/375k 1.27/7.7  17.13/45.1   32.70
1M-ask      6.62/11.93/24.05      7.45 0.57+3.34  7.26/3.01 393k/397k 0.30/1.4  3.78/8.2      0.30
1M-both     6.39/9.37/24.37       7.43 0.98+2.92  6.89/2.48 392k/396k 0.23/0.8  3.53/5.6      0.12
1M-both     28.05/69.21/137.12    8.22 1.50+3.61  8.19/3.38 374k/335k 1.85/12.3 24.53/57.3   39.39
1M-both     6.62/9.96/16.82       7.76 1.21+2.98  7.57/3.21 392k/396k 0.26/1.0  3.75/6.1      0.64
freeze-old  6.52/12.39/55.33      8.44 1.38+3.74  8.96/3.87 465k/533k 0.39/1.8  3.58/8.2      0.23
freeze-old  9.50/50.07/127.39     8.69 2.13+3.27  9.13/4.05 437k/513k 0.73/4.6  8.54/45.1    16.77
freeze-old  7.67/17.83/70.11      8.98 1.88+3.68 10.23/4.83 462k/519k 0.53/3.8  4.80/13.3     3.94
freeze-both 9.18/133.69/missed    7.85 1.54+3.15  8.81/3.78 419k/409k 0.61/6.1  20.19/131.1  27.67  2,400 refused
freeze-both 6.46/11.01/40.52      7.88 1.73+2.88  8.48/3.28 466k/472k 0.35/1.5  3.55/7.7      0.08
freeze-both 7.08/13.43/55.37      8.49 1.15+3.91  9.87/4.54 465k/473k 0.51/2.6  4.11/10.2     1.57
```

The check's verdict was not printed for `10 senders`.

## The client, on a busy machine

32 virtual Xeon cores, shared with many builds. `clockwork load` sent 900,000 a second from 600 gateways on 4 threads, with windows of 5 ms.
These are the senders' cores in user space, in two runs each.

| Build | Cores |
| --- | --- |
| Before | 0.83, 0.87 |
| Before, with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` (beside 0.90 and 1.02 without) | 0.98, 1.06 |
| The next window kept, the clock read once, and nothing prefetched but the answers' places | 0.83, 0.99 |
| The same with all prefetching | 0.71, 0.78 |
