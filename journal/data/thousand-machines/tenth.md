# 6fc7ce7f on machines of one and two cores

## Idle, 36 shards

| Kind | Machines | A second | Median | Most |
| --- | --- | --- | --- | --- |
| arbiter | 5 | machine_cores | 0.094 | 0.118 |
| arbiter | 5 | stolen_cores | 0.004 | 0.006 |
| load | 3 | machine_cores | 0.02 | 0.022 |
| load | 3 | stolen_cores | 0.004 | 0.01 |
| node | 72 | datagrams_received | 731.63 | 1293.85 |
| node | 72 | datagrams_sent | 728.562 | 1319.03 |
| node | 72 | machine_cores | 0.2785 | 0.607 |
| node | 72 | stolen_cores | 0.016 | 0.414 |
| router | 15 | datagrams_received | 179.295 | 183.339 |
| router | 15 | datagrams_sent | 156.536 | 160.927 |
| router | 15 | machine_cores | 0.096 | 0.268 |
| router | 15 | stolen_cores | 0.018 | 0.565 |
| spare | 6 | datagrams_received | 2001.24 | 2496.71 |
| spare | 6 | datagrams_sent | 2108.85 | 2823.79 |
| spare | 6 | machine_cores | 0.41 | 0.517 |
| spare | 6 | stolen_cores | 0.194 | 0.486 |

## 300,000 a second, 36 shards

| Kind | Machines | A second | Median | Most |
| --- | --- | --- | --- | --- |
| arbiter | 5 | machine_cores | 0.114 | 0.14 |
| arbiter | 5 | stolen_cores | 0.002 | 0.022 |
| load | 3 | machine_cores | 1.119 | 1.172 |
| load | 3 | stolen_cores | 0.308 | 0.468 |
| node | 72 | datagrams_received | 2537.5 | 3125.3 |
| node | 72 | datagrams_sent | 2321.67 | 2825.65 |
| node | 72 | machine_cores | 0.62 | 0.828 |
| node | 72 | stolen_cores | 0.054 | 0.413 |
| router | 15 | datagrams_received | 5646.98 | 6525.43 |
| router | 15 | datagrams_sent | 6662.31 | 7684.88 |
| router | 15 | gateway_datagrams | 17374.3 | 19708 |
| router | 15 | machine_cores | 1.078 | 1.212 |
| router | 15 | stolen_cores | 0.15 | 1.142 |
| spare | 6 | datagrams_received | 1895.65 | 2619.55 |
| spare | 6 | datagrams_sent | 1943.75 | 3318.27 |
| spare | 6 | machine_cores | 0.4895 | 0.536 |
| spare | 6 | stolen_cores | 0.057 | 0.132 |

## 64 shards

| Kind | Machines | A second | Median | Most |
| --- | --- | --- | --- | --- |
| arbiter | 10 | machine_cores | 0.225 | 0.312 |
| arbiter | 10 | stolen_cores | 0.01 | 0.146 |
| node | 256 | datagrams_received | 2459.49 | 3159.24 |
| node | 256 | datagrams_sent | 2370.8 | 2851.81 |
| node | 256 | evictions | 0 | 0.399 |
| node | 256 | machine_cores | 0.632 | 0.813 |
| node | 256 | stolen_cores | 0.05 | 0.557 |
| router | 48 | datagrams_received | 6605.15 | 7307.81 |
| router | 48 | datagrams_sent | 7236.66 | 8081.94 |
| router | 48 | gateway_datagrams | 17543.4 | 20442.2 |
| router | 48 | machine_cores | 1.128 | 1.357 |
| router | 48 | stolen_cores | 0.122 | 0.767 |
| spare | 18 | datagrams_received | 2559.81 | 3248.55 |
| spare | 18 | datagrams_sent | 2968.46 | 3648.29 |
| spare | 18 | machine_cores | 0.4615 | 0.598 |
| spare | 18 | stolen_cores | 0.034 | 0.513 |

## 16 shards

| Kind | Machines | A second | Median | Most |
| --- | --- | --- | --- | --- |
| arbiter | 5 | machine_cores | 0.092 | 0.122 |
| arbiter | 5 | stolen_cores | 0.004 | 0.312 |
| node | 32 | datagrams_received | 2428.25 | 2896.18 |
| node | 32 | datagrams_sent | 2185.33 | 2564.76 |
| node | 32 | machine_cores | 0.592 | 0.748 |
| node | 32 | stolen_cores | 0.037 | 0.204 |
| router | 6 | datagrams_received | 5264.87 | 5878.31 |
| router | 6 | datagrams_sent | 6786.4 | 7278.33 |
| router | 6 | gateway_datagrams | 20723.6 | 25193 |
| router | 6 | machine_cores | 1.027 | 1.297 |
| router | 6 | stolen_cores | 0.157 | 0.638 |

## 16 and 64 shards in turn

    {'seed': 267647782123233, 'offered': 2402013, 'decided': 2366073, 'refused': 1592, 'unknown': 34348, 'p50_ms': 12.517375, 'p99_ms': 1000000000.0, 'p999_ms': 1000000000.0, 'max_decided_ms': 198.97953, 'late_p99_ms': 3.653631, 'fail
    07:28 p50 12.3 p99 50.3 99999 max 99999 miss 1592 34348
    {'seed': 175789181454937, 'offered': 9604014, 'decided': 9604014, 'refused': 0, 'unknown': 0, 'p50_ms': 21.233663, 'p99_ms': 84.410367, 'p999_ms': 174.063615, 'max_decided_ms': 379.095152, 'late_p99_ms': 12.058623, 'failures': []}
    09:25 p50 21.0 p99 67.1 163.6 max 379.1 miss 0 0
    {'seed': 219511500281783, 'offered': 2400556, 'decided': 2400556, 'refused': 0, 'unknown': 0, 'p50_ms': 12.320767, 'p99_ms': 62.914559, 'p999_ms': 122.683391, 'max_decided_ms': 197.202252, 'late_p99_ms': 1.310719, 'failures': []} 
    10:04 p50 12.5 p99 55.3 133.2 max 197.2 miss 0 0
    {'seed': 272516465958019, 'offered': 9599453, 'decided': 9599453, 'refused': 0, 'unknown': 0, 'p50_ms': 21.757951, 'p99_ms': 111.149055, 'p999_ms': 272.629759, 'max_decided_ms': 571.137486, 'late_p99_ms': 14.024703, 'failures': []
    10:50 p50 21.5 p99 93.8 238.0 max 571.1 miss 0 0

## 36 shards under faults, each 4 s

    {'seed': 280779579387270, 'offered': 51005727, 'decided': 51005727, 'refused': 0, 'unknown': 0, 'p50_ms': 18.219007, 'p99_ms': 73.924607, 'p999_ms': 184.549375, 'max_decided_ms': 438.68985, 'late_p99_ms': 15.269887, 'failures': []} {'ok': True, 'records': 5106071, 'decided': 5106071, 'refused': 0, '
    12:07 p50 17.7 p99 104.9 110.6 max 360.3 miss 0 0
    12:11 p50 18.4 p99 73.4 85.5 max 215.5 miss 0 0
    12:15 p50 18.1 p99 75.5 77.1 max 229.2 miss 0 0
    12:19 p50 18.7 p99 70.3 86.5 max 196.3 miss 0 0
    12:23 p50 18.1 p99 65.8 92.8 max 327.3 miss 0 0
    12:27 p50 16.8 p99 65.3 93.8 max 212.2 miss 0 0
    12:31 p50 16.6 p99 64.7 68.7 max 203.0 miss 0 0
    12:35 p50 16.6 p99 64.7 84.9 max 224.7 miss 0 0
    12:39 p50 17.3 p99 76.5 89.7 max 262.9 miss 0 0
    12:43 p50 18.2 p99 64.5 81.3 max 216.4 miss 0 0
    12:47 p50 17.7 p99 60.0 77.6 max 282.9 miss 0 0
    12:51 p50 17.6 p99 73.9 77.6 max 304.6 miss 0 0
    12:55 p50 18.2 p99 83.9 84.9 max 171.2 miss 0 0
    12:59 p50 17.3 p99 78.1 80.2 max 174.6 miss 0 0
    13:03 p50 17.4 p99 77.6 81.8 max 200.9 miss 0 0
    13:07 p50 17.2 p99 56.9 59.0 max 154.0 miss 0 0
    13:11 p50 18.6 p99 69.2 79.7 max 238.3 miss 0 0
    13:15 p50 17.6 p99 65.8 69.2 max 145.5 miss 0 0
    13:19 p50 16.9 p99 63.2 77.6 max 226.4 miss 0 0
    13:23 p50 18.9 p99 66.8 126.4 max 219.2 miss 0 0
    13:27 p50 17.6 p99 66.1 76.0 max 177.4 miss 0 0
    13:31 p50 18.9 p99 57.7 69.2 max 204.6 miss 0 0
    13:35 p50 18.9 p99 84.4 92.8 max 219.8 miss 0 0
    13:39 p50 19.1 p99 81.3 83.9 max 222.6 miss 0 0
    13:43 p50 18.5 p99 66.8 73.4 max 147.5 miss 0 0
    13:47 p50 19.4 p99 82.3 99.6 max 273.8 miss 0 0
    13:51 p50 18.1 p99 54.0 64.0 max 199.8 miss 0 0
    13:55 p50 17.6 p99 61.1 75.5 max 158.1 miss 0 0
    13:59 p50 17.3 p99 61.3 77.1 max 246.1 miss 0 0
    14:03 p50 17.4 p99 58.7 185.6 max 425.3 miss 0 0
    14:07 p50 17.0 p99 57.9 78.6 max 231.3 miss 0 0
    14:11 p50 16.7 p99 59.5 61.1 max 115.7 miss 0 0
    14:15 p50 20.1 p99 59.0 316.7 max 438.7 miss 0 0
    14:19 p50 19.5 p99 57.1 60.8 max 212.5 miss 0 0
    14:23 p50 20.2 p99 147.8 196.1 max 290.7 miss 0 0
    14:27 p50 20.7 p99 65.0 137.4 max 192.4 miss 0 0
    14:31 p50 20.3 p99 64.0 76.0 max 170.7 miss 0 0
    14:35 p50 20.1 p99 69.2 112.7 max 240.2 miss 0 0
    14:39 p50 21.1 p99 63.7 116.9 max 181.2 miss 0 0
    14:43 p50 23.7 p99 76.0 81.3 max 174.9 miss 0 0
    14:47 p50 23.1 p99 80.2 80.7 max 176.6 miss 0 0
    14:51 p50 24.0 p99 87.6 106.4 max 179.9 miss 0 0
    14:55 p50 24.8 p99 118.5 118.5 max 239.0 miss 0 0
