# Release 0.2 on 99 machines of one core

## Idle

| Kind | Machines | A second | Median | Most |
| --- | --- | --- | --- | --- |
| arbiter | 5 | machine_cores | 0.094 | 0.138 |
| arbiter | 5 | stolen_cores | 0.002 | 0.028 |
| load | 4 | machine_cores | 0.027 | 0.042 |
| load | 4 | stolen_cores | 0.003 | 0.044 |
| node | 52 | datagrams_received | 823.788 | 5624.04 |
| node | 52 | datagrams_sent | 1128.77 | 2016.53 |
| node | 52 | evictions | 0 | 0.2 |
| node | 52 | machine_cores | 0.2 | 0.893 |
| node | 52 | stolen_cores | 0.015 | 0.408 |
| router | 36 | datagrams_received | 180.819 | 193.59 |
| router | 36 | datagrams_sent | 282.368 | 334.568 |
| router | 36 | machine_cores | 0.105 | 0.226 |
| router | 36 | stolen_cores | 0.006 | 0.256 |
| spare | 6 | datagrams_received | 2202.28 | 2451.55 |
| spare | 6 | datagrams_sent | 2270.01 | 2411.4 |
| spare | 6 | machine_cores | 0.356 | 0.396 |
| spare | 6 | stolen_cores | 0.066 | 0.11 |

## Under 100,000 to 300,000 requests a second; five spares are missing

| Kind | Machines | A second | Median | Most |
| --- | --- | --- | --- | --- |
| arbiter | 5 | machine_cores | 0.14 | 0.214 |
| arbiter | 5 | stolen_cores | 0.01 | 0.046 |
| load | 4 | machine_cores | 1.032 | 1.129 |
| load | 4 | stolen_cores | 0.238 | 0.734 |
| node | 52 | datagrams_dropped | 0 | 312.587 |
| node | 52 | datagrams_lost | 0 | 198.143 |
| node | 52 | datagrams_received | 6593.61 | 38998.5 |
| node | 52 | datagrams_sent | 7795.5 | 9623.49 |
| node | 52 | evictions | 0 | 0.4 |
| node | 52 | machine_cores | 0.6815 | 0.827 |
| node | 52 | stolen_cores | 0.211 | 0.274 |
| router | 36 | datagrams_received | 3442.06 | 3762.26 |
| router | 36 | datagrams_sent | 14614.9 | 17544.2 |
| router | 36 | gateway_datagrams | 3599 | 4861.41 |
| router | 36 | machine_cores | 0.621 | 0.667 |
| router | 36 | stolen_cores | 0.268 | 0.306 |
| spare | 1 | datagrams_received | 10534.1 | 10534.1 |
| spare | 1 | datagrams_sent | 3379.84 | 3379.84 |
| spare | 1 | machine_cores | 0.735 | 0.735 |
| spare | 1 | stolen_cores | 0.28 | 0.28 |
