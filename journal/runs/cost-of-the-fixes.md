# What the fixes since e3b3163 cost in speed

## With 80 million accounts, at 12cb525b

The same job as below was timed at e3b3163 and at 12cb525b, alternately and three times each, on a quiet host. Nothing was tuned.

| | e3b3163 | 12cb525b |
| --- | --- | --- |
| The machine's wait for its host | 2, 2, 3 s | 2, 2, 2 s |
| Calm, p50 | 5.7, 5.9, 5.9 ms | 6.1, 6.2, 6.2 ms |
| Calm, p99 | 12.9, 14.6, 13.4 ms | 15.8, 14.5, 15.9 ms |
| Calm, the nodes' cores | 10.0, 10.1, 10.0 | 10.3, 10.3, 10.3 |
| Through a kill, p50 | 11.3, 12.3, 11.5 ms | 11.0, 11.7, 11.7 ms |
| Through a kill, p99 | 75, 83, 74 ms | 48, 77, 78 ms |
| Through a kill, the slowest answer | 176, 166, 172 ms | 149, 169, 162 ms |
| Opening the accounts, before the calm run | 29, 27, 28 s | 39, 41, 40 s |

No request was refused or unknown. **The calm median is 0.2 ms higher and the calm p99 is about 2 ms higher.** The nodes use 3% more CPU, and opening the accounts takes about two fifths longer. The latencies through a kill are the same.

## With 80 million accounts, at 0f8ffde4

The same job as below was timed at e3b3163 and at 0f8ffde4, alternately and three times each. Nothing was tuned.

| | e3b3163 | 0f8ffde4 |
| --- | --- | --- |
| The machine's wait for its host | 2, 24, 5 s | 28, 13, 5 s |
| Calm, p50 | 5.9, 7.4, 5.9 ms | 9.4, 7.2, 6.7 ms |
| Calm, p99 | 13.8, 17.8, 12.9 ms | 26.6, 17.3, 16.3 ms |
| Calm, the nodes' cores | 10.1, 10.4, 10.0 | 10.7, 10.6, 10.5 |
| Through a kill, p50 | 10.1, 10.5, 13.2 ms | 16.3, 11.0, 9.8 ms |
| Through a kill, p99 | 66, 49, 109 ms | 92, 67, 71 ms |
| Through a kill, the slowest answer | 178, 146, 177 ms | 151, 154, 181 ms |
| Opening the accounts, before the calm run | 29, 33, 29 s | 37, 45, 35 s |

Every run decided 3 million requests a second, and none was refused or unknown. In the two runs whose hosts were equally busy, **the calm median is 0.8 ms higher and the calm p99 is 3 ms higher.** The nodes use about 5% more CPU,
and opening the accounts takes about a quarter longer. The latencies through a kill differ less than they vary.

## With 80 million accounts, at 6e9040fe

The main job was timed at e3b3163 and at 6e9040fe, alternately and three times each, on one idle machine of 32 cores whose host had other tenants. Nothing was tuned, and the accounts had no profiles.

    clockwork bench --accounts 80M --gateways 2000 --rate 3M --seconds 12 --scenario steady    # and kill

| | e3b3163 | 6e9040fe |
| --- | --- | --- |
| The machine's wait for its host | 2, 19, 163 s | 4, 124, 6 s |
| Calm, p50 | 6.0, 6.3, 13.6 ms | 6.5, 31.5, 6.9 ms |
| Calm, p99 | 14.3, 14.4, 30.0 ms | 30.7, 102.8, 17.2 ms |
| Calm, the nodes' cores | 10.1, 10.2, 10.3 | 10.4, 10.1, 10.9 |
| Through a kill, p50 | 10.8, 11.3, 26.7 ms | 10.2, 77.6, 13.4 ms |
| Through a kill, p99 | 64, 64, 102 ms | 56, 211, 81 ms |
| Through a kill, the slowest answer | 157, 169, 223 ms | 154, 237, 180 ms |
| Through a kill, refused | 0, 0, 0 | 0, 163,643, 0 |
| Opening the accounts | 29, 26, 32 s | 36, 43, 43 s |

Every answer was checked, and none was wrong or unknown. Each side had one run that its host disturbed, and the new code refused requests in its own. In the other runs **the calm median is about half a millisecond higher, the calm p99 is
3 to 16 ms higher, and opening the accounts takes a quarter to two thirds longer.** None of that was traced to a fix. A log's first lap is now [written twice](../bugs/torn-write-in-the-first-lap.md), which is a likely cause.

## With 10 million accounts, earlier

The main job was timed at e3b3163 and at 6752d07, alternately and three times each, on one idle machine of 32 cores whose host had other tenants. Nothing was tuned. It had 10 million accounts
instead of 80 million, so this says nothing of the full size.

    clockwork bench --accounts 10M --gateways 2000 --rate 3M --seconds 12 --scenario steady    # and kill

| | e3b3163 | 6752d07 |
| --- | --- | --- |
| Calm, p50 | 6.5, 10.5, 8.1 ms | 9.8, 6.8, 12.5 ms |
| Calm, p99 | 12.8, 19.1, 17.4 ms | 19.0, 14.2, 24.1 ms |
| Calm, the nodes' cores | 10.3, 10.3, 10.2 | 10.5, 10.5, 10.1 |
| Through a kill, p50 | 12.6, 12.5, 13.0 ms | 17.3, 15.9, 35.4 ms |
| Through a kill, p99 | 77, 81, 80 ms | 82, 83, 127 ms |
| Through a kill, the slowest request | 169, 163, 200 ms | 173, 172, 256 ms |
| Opening the accounts | 4.2, 4.4, 4.2 s | 5.0, 4.8, 5.2 s |

Every run decided its 3 million requests a second with no refusal, and every answer was checked. The calm latencies follow how long the machine waited for its host, which was 10, 60 and 54 s in the old runs,
and 37, 9 and 139 s in the new. So they show no difference. **After a kill the median is 3 to 5 ms higher, and opening accounts takes about a sixth longer.** Neither was traced to a fix.

What each fix costs in availability is in [its own file](../bugs/README.md).

## After the voters and the life-cycle IDs

On 2027-01-08, c86cc828 and c5a6871e were timed alternately, four times each, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else. Its host was very busy, so the latencies say little.

    clockwork bench --accounts 10M --gateways 2000 --rate 3M --seconds 12 --scenario steady
    cargo run --release -p clockwork-ledger --example ledger_speed -- 10000000

| | c86cc828 | c5a6871e |
| --- | --- | --- |
| The machine's wait for its host, in a run of about 50 s | 65, 104, 126, 111 s | 94, 87, 90, 92 s |
| The nodes' cores | 9.9, 9.7, 9.2, 9.2 | 9.7, 9.6, 9.4, 9.5 |
| p50 | 12.9, 21.5, 20.1, 20.2 ms | 15.4, 14.5, 16.3, 15.7 ms |
| p99 | 32, 144, 49, 71 ms | 64, 34, 52, 42 ms |
| Opening the accounts | 5.9, 6.6, 5.9, 6.4 s | 5.5, 5.6, 5.6, 5.6 s |
| The ledger alone, in millions of payments a second | 7.0, 7.5, 7.1, 7.2 | 6.1, 7.0, 5.8, 8.0 |

Every run had no refusal and no eviction, and all of its 48 million answers were checked. The nodes take the same CPU. The ledger alone was slower in three runs of four and faster in one, and its own runs differ by more than the two builds do.
So these runs show no cost to a plain authorization, but would not show one of a tenth in the ledger alone. [Its count of instructions](../decisions/purchases.md) fell by 6%.
